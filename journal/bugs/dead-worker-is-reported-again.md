# A dead worker was reported again by a coordinator that had missed its eviction

Severity: broken promise. Status: fixed.

**How it showed.** A worker crashed and was evicted. Within a second the coordinator froze or was cut off, and the other workers failed. A host that had been cut off took over, and reported the same worker under another key.

**Found by.** `make storm`, with seeds 0 and 1.

**Cause.** Two reports counted as one only if the later coordinator had the earlier one's roster. And if that roster came while the second report was withheld, the coordinator dropped the key that it had inherited, and used its own.

**Fix.** That coordinator cannot know of the first report, and its own host has never shown it, so it must report. But its key is older than the first report's.
Readers now take a later report with an older key for a repeat, unless a layout has had the worker in between. A withheld report keeps its inherited key.
`chaos` took the second report for one of a healthy worker. It now [judges the dead by themselves](../changed-tests.md#dead-workers-in-chaos-and-late-evictions).

**Test.** `tests/simulation/test_failovers.py::test_a_dead_worker_is_reported_once_although_a_later_coordinator_had_missed_that`, `tests/agent/test_event_feed.py::test_an_eviction_under_another_key_is_a_repeat_only_if_one_report_was_outdated`, `tests/coordinator/test_rendezvous.py::test_a_withheld_eviction_keeps_an_inherited_key_when_a_later_roster_comes`

**Cost.** Hosts that were apart may show one eviction with different times. A report with a newer key still counts as a new eviction, since the worker may have been back. The headers of TensorBoard's files have one more entry for each evicted worker.
