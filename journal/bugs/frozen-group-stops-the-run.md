# A sound job was stopped when it thawed a whole parameter group

Severity: crash or hang. Status: open.

**How it showed.** A backbone had a group of its own, with a count that stood still while it was frozen, as in the plain loop. The run exited 2 at the thaw.

**Found by.** An independent tester of this fix.

**Cause.** The check for [a count that falls behind](group-count-with-skipped-layer.md) took an idle step for harmful if any parameter of the model had a gradient.

**Fix.** An attempt (042ddf0) counted only gradients in the same group of the whole model. It [gave wrong answers](thaw-into-a-counted-group.md), and was undone.
Left to try: compare the whole model with its layers through the job's own thaw.

**Test.** `test_a_thaw_stops_the_run_only_if_the_plain_loop_has_counted_on` in `tests/preflight/test_other_layers.py` is expected to fail for "thaws a group".

**Cost.** The run stops with status 2, and says what to change.
