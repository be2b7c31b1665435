# Some workers of a host stay out long after its bar has ended

Severity: broken promise. Status: fixed.

**How it showed.** A host with two workers was barred for 15 s for wrong results, beside a host with one. Its second worker still had no place 300 s later. It caught up again and again, and each time stopped the run for nothing.

**Found by.** The simulation, with seed 5004925.

**Cause.** Until its bar was forgotten, a host could not have most of a group's workers, lest they outvote the others. That rule dates from when each worker had a vote. Now each host has one.

**Fix.** The host only needs a replica on another host. If that replica dies before the hashes are compared, the update is dropped, even if several of the host's workers agree on it.

**Test.** `tests/simulation/test_bad_hosts.py::test_the_workers_of_a_host_with_wrong_updates_never_outvote_the_others` and `test_the_workers_of_a_host_with_wrong_updates_are_no_witnesses_for_each_other`.

**Cost.** Such a host computes more of the passes, which only spot checks examine.
