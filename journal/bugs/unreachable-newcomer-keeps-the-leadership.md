# A new host that nobody could reach won an election and kept the leadership

Severity: crash or hang. Status: fixed.

**How it showed.** A firewall cut a new host off from all others, but not from etcd. It won the next election and trained alone from the last checkpoint. The workers with the newest state stood idle for ever. The first script for this once passed on unfixed code: it held the other hosts for 3 s, the newcomer needed about 2 s to win, and nothing checked that it had. Delaying the newcomer repeats that pass.

**Cause.** A claim was weak only if its coordinator missed most workers, and a newcomer knows of none.

**Fix.** The claim says how many workers its coordinator leads, and under which coordinator they last worked. A host that cannot reach it challenges it if it has never heard of that host's run and is smaller (`agent/following/standing.py`). The simulation found three relatives, also fixed: a newcomer that wins twice in a row, another host's doubts spoiling every challenge, and two paused newcomers that pass the leadership to and fro.

**Test.** `tests/simulation/relayed/test_newcomers.py::test_a_newcomer_that_nobody_reaches_gives_way_each_time_it_wins`, which asserts that the newcomer has won and is not weak, and the simulation's seeds from 45,000,000,000.

**Cost.** The run stands still for about a deadline. A newcomer with more workers than the whole run keeps the leadership, and so does one with over half as many that wins twice within a deadline. A host that is cut off can cost one needless election, if the run has meanwhile halved or been restarted.
