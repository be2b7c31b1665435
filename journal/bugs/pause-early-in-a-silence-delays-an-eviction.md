# A pause of the coordinator that ended just before an election made an eviction late

Severity: broken promise. Status: fixed.

**How it showed.** A worker froze, and 0.4 s later the coordinator froze for 1.56 s, which was just too short to get it replaced. The worker was not evicted within the deadline of 5 s.

**Found by.** The simulation, with seed 10000000048.

**Cause.** The coordinator's clock counts only 0.1 deadlines of a pause, and an eviction has 0.2 to spare. So any pause of over 0.3 deadlines made it late, and an election can take 0.5.
[An earlier fix](pause-of-the-coordinator-delays-an-eviction.md) covered only a worker that stops during the pause, and a pause that outlasts the time of the eviction.

**Fix.** Once the coordinator has read its backlog, up to 0.15 deadlines of its pauses count as silence. That is enough for a pause of 0.4 deadlines. For a worker that still reports, and says that it has long heard nothing, the pause counts towards the age of its stamp.
More would evict workers that were paused together with it. So after a longer pause it steps down, if a worker ran meanwhile and etcd is available. A run of over 250 workers does neither: see [the known issue](election-outlasts-the-rest-of-a-deadline.md).

**Test.** `tests/simulation/test_failovers.py::test_a_pause_of_the_coordinator_early_in_a_silence_delays_no_eviction`, `tests/simulation/test_failovers.py::test_a_coordinator_that_wakes_during_a_slow_election_delays_no_eviction`, `tests/simulation/test_failovers.py::test_a_pause_of_the_whole_machine_does_not_turn_a_hiccup_into_an_eviction`, `tests/simulation/test_failovers.py::test_a_pause_of_the_coordinator_delays_no_eviction_of_a_worker_whose_reports_still_arrive`. The seeds from 48000000000 try such pauses at random.

**Cost.** One failover, after a pause that nearly always caused one anyway. After a pause of the whole machine, a worker has 0.55 deadlines to report, in place of 0.7.
