# Two hosts with wrong results can end a sound job

Severity: crash or hang. Status: open.

**How it showed.** Seed 47000000119 had wrong sums on two machines, exited 1 and blamed the job. The simulation's check excused that. Seed 47000000899 does the same with wrong updates.
In seed 47000001429 one such host is barred, and the run cannot spare the other. That one twice contradicts the history in a step that is computed again, so the run exits 1 and says to check the machine with `replay`.

**Found by.** An independent reader of the tests, and the simulation with a narrower excuse.

**Cause.** Wrong results on several hosts look like a job that is not deterministic.

**Fix.** For sums. No code of the job's computes one, so machines that differ about a sum pause the run until another joins. The simulation now excuses only wrong updates.
An excuse only for updates that never repeat failed 1 of 400 seeds. Left to try: blame the job only once one machine has contradicted itself.

**Cost.** None.

**Test.** `tests/simulation/test_bad_machines.py::test_two_hosts_with_wrong_sums_end_no_sound_job`. For updates, the two scripts of `tests/simulation/test_two_wrong_hosts.py` are expected to fail.
