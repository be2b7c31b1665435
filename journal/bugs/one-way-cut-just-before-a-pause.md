# A one-way cut just before a pause of the coordinator is ended late

Severity: broken promise. Status: open.

**How it showed.** A worker stopped hearing the coordinator, which was paused for 1.65 s soon afterwards. The worker's reports arrived for another second, as TCP's do. It was evicted 5.4 s after the cut, at a deadline of 5 s. The worst of 30 timings took 5.5 s.

**Found by.** Its author, while fixing [a like bug](pause-early-in-a-silence-delays-an-eviction.md).

**Cause.** No worker hears a paused coordinator. So the last reports look like those of a healthy worker that stalled during the pause, and the silence counts from then.

**Fix.** None. We tried counting the pause for every worker whose reports say that it hears nothing, which left most timings late.
Counting from the worker's last stamp would be in time, but would evict a healthy worker whose call holds the GIL for half a deadline just after a pause.
We tried doing that only if the stamp was already old when the pause began. A healthy worker's stamp is up to an eighth of a deadline old, so that cannot tell a cut that began later. Of 36 timings in which the last reports arrive in the pause, 32 were late without it, and 23 with it. We did not keep it.

**Test.** `tests/simulation/test_known_issues.py::test_a_one_way_cut_is_ended_in_time_although_its_last_reports_arrive_in_a_pause` is expected to fail.

**Cost.** The `evicted` event is late. The run does not wait for it if the worker has a replica.
