# A new watcher evicted a healthy worker at once

Severity: broken promise. Status: fixed.

**How it showed.** After a long vacancy, a host became a watcher, and in the same instant reported a worker as silent for 17.6 s.

**Found by.** The simulation, with seed 31000000067 at 547cbf3b.

**Cause.** The first coordinator had died before it appointed any watcher, so the table's times were as old as the vacancy. The new watcher had most workers on its own host, and so had a quorum before any other host could know of it.

**Fix.** A new watcher judges nobody for 0.6 deadlines. A watcher that wins an election keeps that office while workers are missing, so that no probation delays their evictions.

**Test.** `tests/simulation/test_watchers.py::test_a_new_watcher_gives_the_hosts_time_to_learn_of_it`
