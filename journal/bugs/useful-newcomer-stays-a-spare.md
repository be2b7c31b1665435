# With few micro-batches, a newcomer that would help stayed a spare

Severity: broken promise. Status: fixed.

**How it showed.** A healthy worker never got a place, although a stage was on only two machines. `bbf2f81a` places every equal worker.

**Found by.** The simulation, with seeds 6000000055, 40000000127 and 30000001850.

**Cause.** A newcomer is turned away if it would slow a step by over 3%. It was tried only in the busiest stage, which had a worker for each micro-batch already.
In the second seed, two newcomers would have gained 6% in a deeper pipeline. The search preferred a layout that moved less state, which was then turned down as slower. In the third, returning workers were turned away together with useless new machines.

**Fix.** It is tried in a stage that has a micro-batch for it, or else, since seed 10108, in one that is on fewer than three machines. Before equal newcomers are turned away, a search that ignores the present layout is tried too, and then the present machines' workers alone.

**Test.** `tests/simulation/test_regressions.py::test_a_newcomer_joins_the_stage_that_has_a_micro_batch_for_it`, and the three tests after it.
