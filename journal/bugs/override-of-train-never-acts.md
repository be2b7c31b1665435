# A layer's own `train()` was never called

Severity: wrong answer. Status: fixed.

**How it showed.** A layer that keeps its frozen backbone in eval mode by overriding `train` had that backbone's dropout on. Its loss at step 60 was 0.8293, and 0.6996 in a plain loop.

**Found by.** An independent tester of ordinary jobs.

**Cause.** A new module counts as training, so nothing called `train`.

**Fix.** A layer with such an override gets the call as it is built. What the builder has left in eval mode stays so.

**Cost.** An earlier run whose modes this changes goes on only in a fork.

**Test.** `tests/preflight/test_builders.py::test_an_override_of_train_acts_and_what_the_builder_put_in_eval_mode_stays_so`
