# Sound optimizers were refused for their `zero_grad`

Severity: crash or hang. Status: fixed.

**How it showed.** A wrapper with master weights, and one whose gradients are views of one buffer, exited 2.

**Found by.** An independent tester of [the fix](zero-grad-is-never-called.md). No release had this bug.

**Cause.** The check looked for gradients that were left in any group, and replaced them where autograd adds.

**Fix.** It adds in place, and compares only the weights.

**Test.** `tests/preflight/test_other_layers.py::test_the_preflight_refuses_only_what_acts_within_the_run`, with master weights.

**Cost.** None.
