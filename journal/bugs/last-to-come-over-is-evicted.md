# When a cut healed, the last hosts to reach a new coordinator lost their workers

Severity: broken promise. Status: fixed.

**How it showed.** A healthy worker was evicted 55 ms after the healing.

**Found by.** `make simulate`, with seed 6000000722.

**Cause.** The winner had given up all workers, but reported none while it was outnumbered. That ended as soon as half of them had come.

**Fix.** It reports none as missing while others still arrive.

**Test.** `tests/simulation/test_watchers.py::test_a_winner_that_was_cut_off_does_not_evict_the_last_hosts_to_come_over`
