# A one-way cut just before a pause of the coordinator is ended late

Severity: broken promise. Status: fixed.

**How it showed.** A worker stopped hearing the coordinator, which was paused for 1.65 s soon afterwards. The worker's reports arrived for another second, as TCP's do. It was evicted 5.4 s after the cut, at a deadline of 5 s. The worst of 30 timings took 5.5 s.

**Found by.** Its author, while fixing [a like bug](pause-early-in-a-silence-delays-an-eviction.md).

**Cause.** No worker hears a paused coordinator. So the last reports look like those of a healthy worker that stalled during the pause, and the silence counts from then.

**Fix.** Stamps go by a clock that counts the coordinator's pauses. After a pause the coordinator [waits as long again](../watchers.md#why-no-clock-is-reset) before it judges by them, which spares a call that holds the GIL.

**Test.** `tests/simulation/test_watchers.py::test_a_one_way_cut_is_ended_in_time_although_its_last_reports_arrive_in_a_pause`
