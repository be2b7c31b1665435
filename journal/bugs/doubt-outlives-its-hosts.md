# Evictions are late if most hosts die just after the coordinator has made way for them

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator was cut off, and the other hosts doubted it and then died. It never reported them, and after a first fix it took three deadlines.

**Found by.** `make simulate`, with seed 36318.

**Cause.** A coordinator lets a larger side's doubt stand, so that they can elect another, and reports nobody meanwhile.

**Fix.** It clears the doubt once an election has had its time, counted from when etcd last confirmed the claim. Live hosts repeat their doubt, and then get twice as long.

**Test.** `tests/simulation/test_watchers.py::test_hosts_are_evicted_in_time_although_the_coordinator_had_made_way_for_them`

**Cost.** An election that is very slow must begin again.
