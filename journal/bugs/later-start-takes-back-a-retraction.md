# A failed start without `--retract` brought retracted steps back

Severity: wrong answer. Status: fixed.

**How it showed.** `--retract` was stopped while it waited for workers. A plain start then failed once, and the next resumed from a retracted checkpoint. It was never released.

**Found by.** An independent tester of the fixes.

**Cause.** A retraction becomes final only once its checkpoint has loaded, and any failure before that took it back.

**Fix.** Only a coordinator whose host has the flag, for that very step, takes it back. Otherwise the later checkpoints stay set aside.

**Cost.** None.

**Test.** `tests/agent/test_going_back.py::test_retract_is_obeyed_once_even_after_a_plain_going_back_and_vouches_for_no_step`
