# A barred host trains alone if all who knew of its bar are gone

Severity: wrong answer. Status: open.

Fixed if the barred host has heard the coordinator since its bar. The status is that of the rest.

**How it showed.** A host is barred for wrong updates. Its worker dies with all the other hosts, and is restarted. It takes over, and trains alone with wrong bits.

**Found by.** Its author, while fixing [a like bug](restarted-worker-misses-its-bar.md).

**Cause.** Bars were kept only by the coordinator and the workers.

**Fix.** In part. The roster, of which each host keeps a copy for a successor, now has the bars for wrong results. A successor takes them until its first layout, as it does the workers' copies, unless the run has gone back since.
So it learns only what a worker could have told it. A host that is started anew has no roster and a new name, so a resume on a mended machine is as before.

**What remains.** The host is cut off or frozen from before its bar until all the other hosts are gone, and its own workers die too. Then no process that is left has heard of the bar.
A bar is also lost if new hosts make a first layout before anyone who knows of it arrives. The host then has replicas at first, and is barred again if it errs beside them.

**Left to try.** Recording bars in the history as well. That alone would not have done, since the history is written a moment later, and not at all while the store is away.
It needs more care than the roster: a bar must be written again after each checkpoint, and one that has lapsed, or that names a machine which has been mended, must not come back with a resume.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_barred_host_does_not_train_alone_although_all_workers_have_died`, `tests/coordinator/test_rendezvous.py::test_a_host_hands_its_bar_on_unless_the_run_has_gone_back_since`.
`tests/simulation/test_known_issues.py::test_a_barred_host_that_no_coordinator_has_reached_since_does_not_train_alone` is expected to fail.

**Cost.** The roster grows by some 50 bytes for each such bar. A barred host that is left alone stays paused although its workers restart, until others join or the host is restarted. Remove a host that a warning names for wrong results.
