# Two hosts with wrong results can end a sound job

Severity: crash or hang. Status: fixed.

**How it showed.** Seed 47000000119 had wrong sums on two machines, exited 1 and blamed the job. The simulation's check excused that. Seed 47000000899 does the same with wrong updates.
In seed 47000001429 one such host is barred, and the run cannot spare the other. That one twice contradicts the history in a step that is computed again, so the run exits 1 and says to check the machine with `replay`.

**Found by.** An independent reader of the tests, and the simulation with a narrower excuse.

**Cause.** Wrong results on several hosts look like a job that is not deterministic.

**Fix.** No code of the job's computes a sum, so machines that differ about one pause the run until another joins.
For updates, the job is blamed only once a machine has contradicted itself about a result that none has repeated, and three machines, or all that the run has, would have to be faulty if the job were sound. Until then the run tries other pairs, and pauses.
The old rule asked for the opposite proof: *every* disputed result had to have been repeated. So a layer that the one sound machine had held only once spoke against the job.
"One machine has contradicted itself" alone would not do, since a faulty machine's mistakes are rarely alike. "Three have" failed too: on four machines the same two were paired again and again, and a faulty job took 30 attempts to end.

In a step that is computed again, the job or the history is blamed only if every attempt had the same result, also after the machines that cannot be spared have changed places. No edit explains results that differ from each other, so the run then pauses until a host is started.

**Cost.** An edited job on machines that cannot be spared is refused one attempt later. A job that is not deterministic may take more attempts to end, and in steps that are computed again on several machines it pauses, unless a spot check ends it.
If two machines are all that a run has and both are wrong at random, nothing tells them from such a job. The message names both.

**Test.** `tests/simulation/test_bad_machines.py::test_two_hosts_with_wrong_sums_end_no_sound_job` and `tests/simulation/test_two_wrong_hosts.py`, whose runs must now also finish once sound hosts have joined.
