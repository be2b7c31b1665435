# A sound job was stopped when it thawed a whole parameter group

Severity: crash or hang. Status: fixed.

**How it showed.** A backbone had a group of its own, with a count that stood still while it was frozen, as in the plain loop. The run exited 2 at the thaw.

**Found by.** An independent tester of this fix.

**Cause.** The check for [a count that falls behind](group-count-with-skipped-layer.md) took an idle step for harmful if any parameter of the model had a gradient.

**Tried first.** An attempt (042ddf0) counted only gradients in the same group of the whole model. It [gave wrong answers](thaw-into-a-counted-group.md), and was undone.
Left to try: compare the whole model with its layers through the job's own thaw.

**Fix.** [The sealed update](../sealed-update.md) gives every layer the whole model's groups, and the decision says which parameters had a gradient. So each count is the plain loop's, and nothing needs to be stopped.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "thaws a group" and "thaws into another group".
