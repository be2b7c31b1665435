# After two quick failovers, a long silent worker was evicted late

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator was killed 3.8 s after a worker had frozen, and its successor half a second later. The worker was evicted after 5.2 s, at a deadline of 5 s.

**Found by.** The simulation, with seeds 46000001757, 46000001937, 46000002141 and 46000002159.

**Cause.** A worker that a short-lived coordinator never heard gets 0.7 s more, since its host may still be searching. The roster did not say that the coordinator before had long missed this one.

**Fix.** The roster names such workers, and they get 0.1 s, as after one failover.

**Test.** `tests/simulation/test_failovers.py::test_a_long_silent_worker_is_evicted_in_time_although_a_successor_dies_at_its_first_layout`

**Cost.** The roster has one more field, which earlier versions ignore.
