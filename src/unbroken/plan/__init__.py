"""Decides which worker holds which layers, and in which order it runs its passes. There is no I/O and no PyTorch here.

When workers come, go or change speed, the coordinator turns the job's profile and a `LayoutConfig` into a `Layout`:
    1. planner.py     proposes candidate layouts (guesses.py, cuts.py, placement.py) and improves the best
                      (local_search.py), with each group on two machines and in two racks (spreading.py)
       packing.py     says whether workers of unequal memory can form a pipeline; unequal.py and chain.py propose
                      layouts for them
       thin_links.py  prices a host's link that is far thinner than the others'
       budget.py      bounds the work of the search, and divides it into slices
       sites.py       prices the links between sites, and seats each site's workers
    2. cost_model.py  predicts a candidate's step time, from the per-layer time and memory in costs.py
    3. objective.py   adds penalties for risk and for moving state; the lowest total wins
    4. layout.py      the result: model chunks, data-parallel groups and the micro-batch assignment

In every step, each worker follows the layout with:
    schedule.py       what distinguishes GPipe, 1F1B, interleaved, zero bubble and bidirectional; add a schedule here
    scheduler.py      picks the next forward or backward pass
    offload.py        moves micro-batches from a slow worker to a peer replica, judged by the speed in pace.py
    butterfly.py      says who sends which slice to whom in the all-reduce

`unbroken plan` prints a forecast of a whole run (forecast.py), also for a model or hardware in a file (description.py).
"""
