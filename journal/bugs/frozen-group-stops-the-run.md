# A sound job was stopped when it thawed a whole parameter group

Severity: crash or hang. Status: fixed.

**How it showed.** A backbone had a group of its own, with a count that stood still while it was frozen, as in the plain loop. The run exited 2 at the thaw.

**Found by.** An independent tester of this fix.

**Cause.** The check for [a count that falls behind](group-count-with-skipped-layer.md) took an idle step for harmful if any parameter of the model had a gradient.

**Fix.** Each step's result says which of the whole model's groups had a gradient, and only a set's own groups count. If the preflight finds that even idling those together does harm, any gradient still counts.

**Test.** `test_a_thaw_stops_the_run_only_if_the_plain_loop_has_counted_on` in `tests/preflight/test_other_layers.py`.

**Cost.** One more number in `StepStats` and `StepResult`, and up to 80 more updates of miniatures for such an optimizer. Groups that are 63 apart count as one.
