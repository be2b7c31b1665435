# What a scheduler set in an optimizer's attribute was not saved

Severity: wrong answer. Status: fixed.

**How it showed.** A scheduler lowered `optimizer.max_grad` at a milestone. A resume had the old value and other bits, in silence.

**Found by.** An independent tester of jobs.

**Cause.** Attributes were watched only around the update.

**Fix.** They are also watched around a scheduler that runs the job's code. What cannot be saved is ignored there, as before.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** If both the optimizer and the scheduler run the job's code, unchanged attributes are compared twice in each step.
