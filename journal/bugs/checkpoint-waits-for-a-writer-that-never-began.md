# A checkpoint waited for ever for a writer that had never begun

Severity: crash or hang. Status: fixed.

**How it showed.** An update raised an error on one worker, in a step with a checkpoint. The run trained on, but never saved again, and so never finished.

**Found by.** The simulation's seeds 21000000004 and 21000000047, after a change to the clean-up had moved their timing.

**Cause.** The worker undid its update, and so had no stage to take a snapshot of. Its protocol took a snapshot without an error for one that had begun, and reported an empty `Writing`. So the coordinator kept waiting for that worker's shards.

**Fix.** That placeholder is deleted. Only the writer reports a part in an attempt, which it does before the snapshot ends. The coordinator already gives up an attempt whose writer reports none.

**Cost.** None.

**Test.** `tests/checkpoint/test_many_shards.py::test_only_the_writer_says_that_a_worker_takes_part_in_an_attempt`. The seeds showed it only with a clean-up that [was later undone](../many-shards.md#results).
