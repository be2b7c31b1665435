# A host that was cut off from all others could keep the run paused for ever

Severity: crash or hang. Status: fixed.

**How it showed.** A host with two workers could reach no other host's workers. The three healthy ones were evicted, and the run stayed paused, although they were enough for a pipeline.

**Found by.** The simulation, with seed 43000000440 at 042b4f3a.

**Cause.** Other faults made the cuts show one at a time, and each time one eviction ended two of them. An evicted worker returns only once it reaches the live workers that it was cut off from.

**Fix.** If a paused run's live workers have kept a larger number out for 0.8 deadlines, they are evicted in their place.

**Test.** `tests/simulation/test_watchers.py::test_a_paused_run_gives_up_a_host_that_keeps_more_workers_out`

**Cost.** The run goes back to the last checkpoint. If that host is enough for a pipeline, the run is not paused, and goes on with it alone until the cut heals.
