# A host of another version was not refused

Severity: crash or hang. Status: fixed.

**How it showed.** In a run that fae5830 began, a host of fae5830 beside a later one printed `started`, and then nothing, whichever of them came second. Between fae5830 and 31758e7, the older worker crashed the newer.

**Cause.** Nothing compared the versions of the messages. The heartbeat has been renamed since fae5830, and a message that does not decode was dropped.

**Fix.** The number `PROTOCOL` is among the flags that all hosts must share, so a host of this version is refused beside an older run [as for any other flag](newcomer-with-other-flags-ends-the-run.md). A coordinator answers any version's heartbeat, and the hosts replace an older one that wins an election. [A host from before the salted keys](older-host-is-not-told.md) cannot hear that answer.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_launch_search.py::test_a_host_of_another_version_is_refused` and `tests/agent/test_launch_search.py::test_any_sign_of_life_refuses_other_flags_however_many_workers_they_bring`. Real hosts of fae5830 and af57592 were tried by hand, in both orders.

**Cost.** To upgrade, stop all hosts first. If they were killed instead, the first `join` waits 10 s.
