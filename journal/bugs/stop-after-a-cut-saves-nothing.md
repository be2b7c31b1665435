# A run that a cut between two workers has paused is stopped without a checkpoint

Severity: lost work. Status: fixed.

**How it showed.** Two stages on two hosts lost their link, and the run paused at step 30. SIGTERM to all hosts ended them within a second, with nothing saved.

**Found by.** An independent tester of the core.

**Cause.** The evicted end could return only once it reached its peer, although a checkpoint needs no peer.

**Fix.** In a stop, an evicted worker that holds missing state returns despite its cut. The state is then saved without a layout, and the cut evicts nobody meanwhile.

**Since then.** [Emergency checkpoints](../emergency-checkpoints.md) have replaced that fix.

**Test.** `tests/simulation/test_last_holders.py::test_a_stop_saves_a_run_that_a_cut_has_paused`.

**Cost.** Such a stop waits for its checkpoint.
