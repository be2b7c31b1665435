"""`--checks all`: before a worker votes, another machine's checker repeats every pass that the worker has computed.

The step's checksums cover the sums. The coordinator sees to it that two machines apply and hash each update.
Before a step is skipped, the passes of one micro-batch are repeated in this way: see coordinator/non_finite.py.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import count

from unbroken.comm.messages import PassHashes, machine_of
from unbroken.numerics.samples import FullSampler, Named, Sample
from unbroken.worker.replica import Replica
from unbroken.worker.spot_checks import SpotChecks

_TRIES_FOR_A_SKIP = 3
"""Each asks every other machine. Then other machines' workers are asked: see coordinator/second_opinions.py."""


def confirm_all_passes(
    checks: SpotChecks, sampler: FullSampler, replica: Replica, generation: int, me: str, workers: Sequence[str]
) -> tuple[PassHashes, ...]:
    """Returns `Vote.passes`. With `--checks all`, there are none, and it returns only once each pass is confirmed.

    A finding, or any other new generation, ends it with `Abandoned`.
    One layer is under way at a time, which bounds the memory for copies of weights.
    """
    samples: dict[int, list[tuple[Sample, Named]]] = defaultdict(list)
    for (layer, micro_batch), recording in sampler.recordings.items():
        if sampler.only and not recording.complete:  # A sparse gradient between two layers cannot be sent.
            continue
        assert recording.complete, "a worker runs the backward pass of each forward pass that it has kept"
        samples[layer].append((checks.pass_sample(replica, layer, micro_batch, recording), recording.tensors))
    others = [worker for worker in workers if machine_of(worker) != machine_of(me)]
    turns = count(workers.index(me))
    failures, checked = 0, set[int]()
    for layer, own in samples.items() if others else ():
        while not (sampler.only and failures >= _TRIES_FOR_A_SKIP):
            if checks.confirm(own, replica, layer, generation, _one_on_each_machine(others, next(turns))):
                checked.add(layer)
                break
            replica.verify()  # No checker takes weights that lack their hash, however often it is asked.
            failures += 1
    recordings = sampler.recordings if sampler.only else {}
    return tuple(
        PassHashes(layer, micro_batch, *recording.hashes(), is_checked=layer in checked and recording.complete)
        for (layer, micro_batch), recording in recordings.items()
    )


def _one_on_each_machine(workers: Sequence[str], turn: int) -> list[str]:
    """The first is asked first. Over the turns, a machine is that as often as it has workers."""
    start, chosen = turn % len(workers), dict[str, str]()
    for worker in (*workers[start:], *workers[:start]):
        chosen.setdefault(machine_of(worker), worker)
    return list(chosen.values())
