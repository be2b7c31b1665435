# One host with wrong updates ties with the same replica again and again, until the job is blamed

Severity: crash or hang. Status: fixed.

**How it showed.** In a group of two, four ties and four restores ended the run. In a larger group the host was evicted and taken back at every step.

**Cause.** Nothing remembered who had been in a tie, or had been outvoted.

**Fix.** After a second tie both sides are left out. The others compute that step, which clears the side that had their hash, and the other side is barred. To leave out only one side might leave the faulty one unchecked. For the same reason, a worker that was wrong twice never has a stage to itself, its host never has a group to itself, and an update of its own that no replica has checked is dropped. If the third result matches neither side, the job is blamed.

**Test.** `tests/simulation/test_bad_hosts.py::test_the_sound_side_of_a_tie_is_cleared_and_trains_on`, `tests/simulation/test_bad_hosts.py::test_a_host_with_wrong_updates_never_trains_without_a_replica`

**Cost.** Each relapse can cost a restore, so the bar grows to 768 deadlines. The run pauses if such a worker is needed alone.
