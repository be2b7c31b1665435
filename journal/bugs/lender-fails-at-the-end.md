# A run's end was not recorded if the host that lent its store failed just then

Severity: broken promise. Status: fixed.

**How it showed.** etcd was away, and the coordinator's host lacked the store. The worker that lent it died, or failed one request, as the run finished. `status` then said "dead". No checkpoint was lost.

**Found by.** Its author, while fixing [the end on a borrowed store](borrowed-store-misses-the-end.md).

**Cause.** The last writes had one lender, and a status whose write had failed was dropped.

**Fix.** The coordinator tries workers of up to three hosts in turn, and keeps a status until it is written or replaced.

**Test.** `tests/agent/test_stopping.py::test_the_end_is_recorded_through_another_host_if_the_lender_fails_just_then`

**Cost.** Each lender that does not answer delays the end by a deadline. If no host that is left reaches the store, nothing can record the end.
