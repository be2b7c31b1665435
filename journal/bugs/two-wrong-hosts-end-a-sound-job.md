# Two hosts with wrong sums can end a sound job

Severity: crash or hang. Status: open.

**How it showed.** Seed 47000000119 exits 1 and blames the job. The simulation's check excuses that.

**Found by.** An independent reader of the tests.

**Cause.** Wrong results on several hosts look like a job that is not deterministic.

**Fix.** None yet. Left to try: pause, as for updates that keep differing.

**Test.** `tests/simulation/test_open_seeds.py::test_two_hosts_with_wrong_sums_end_no_sound_job` is expected to fail.
