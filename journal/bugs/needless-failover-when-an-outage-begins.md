# The coordinator stepped down if the whole store vanished just as a checkpoint began

Severity: broken promise. Status: fixed.

**How it showed.** `test_nobody_steps_down_when_all_requests_hang` failed now and then under load. If only the coordinator's host was cut off at that moment, the next checkpoint was late.

**Cause.** A writer's request for a permit was taken as proof that its host could write, however old it was. A writer that waited for its permit wrote again only after 5 s, so it also noticed its own cut late.

**Fix.** A writer that waits for its first permit writes and asks again four times in a deadline. The coordinator steps down only if one on another host has kept that up for 0.6 deadlines.

**Test.** `tests/simulation/test_store_warnings.py::test_only_a_coordinator_that_alone_loses_the_store_as_a_checkpoint_begins_steps_down`

**Cost.** More small writes while a clean-up is slow.
