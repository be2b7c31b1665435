# The coordinator sometimes stepped down just as the store came back for everyone

Severity: broken promise. Status: fixed.

**How it showed.** `test_nobody_steps_down_when_all_requests_hang` failed now and then, with "This host cannot write to the store".

**Cause.** A writer's first request for a permit counted as progress only if it had reported no trouble before. So after an outage, the first writer to get through
was at once taken as proof that only the coordinator could not write, while the coordinator's own requests from the outage were still timing out.

**Fix.** The coordinator has a deadline from each writer's first request for a permit.

**Test.** `tests/simulation/test_store_warnings.py::test_a_coordinator_gets_a_deadline_to_notice_that_an_outage_is_over`

**Cost.** If the store comes back for all hosts but the coordinator's, it steps down a deadline later than before.
