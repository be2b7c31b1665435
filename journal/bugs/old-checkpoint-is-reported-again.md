# An old checkpoint is reported again, and `verify` then fails a sound run

Severity: broken promise. Status: fixed.

**How it showed.** The history had `saved` for step 278 after step 302, so `verify` exited 1. No bit was wrong, and no checkpoint was lost.

**Found by.** An independent audit, with seed 6112 on a directory.

**Cause.** A worker that had been cut off kept naming the checkpoint that it had then found in the store. During a stop, a new coordinator reported that on the worker's word, which may be of any age.

**Fix.** The worker's word only makes the coordinator ask the store. It reports the checkpoint if the store has no later one, as it does after a commit of its own.
A worker also stops naming a checkpoint once it has trained past it. Before, its reports never again took the coordinator's short cut.

A first fix, b238dfe9, ignored the word of a worker that had trained on, and so missed one that was still cut off. Waiting for the coordinator's first reading of the ledger would miss a rival's later checkpoints.

**Test.** `tests/simulation/test_emergency.py::test_a_successor_does_not_report_the_old_checkpoint_that_a_leaving_worker_names`, `tests/simulation/test_emergency.py::test_a_worker_that_trains_on_no_longer_names_the_checkpoint_that_it_had_found`.

**Cost.** Such a stop waits for one more answer of the store, for at most 2% of `--stop-timeout`. If the coordinator lacks the store, only the hosts that stop report the checkpoint.
