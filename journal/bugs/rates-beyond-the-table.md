# Beyond the table of rates, a resume compares only samples of an `lr_scheduler`'s rates

Severity: wrong answer. Status: open.

**How it showed.** A decay that lies beyond the table of rates is moved by a few steps, after the run has passed it. The resume warns that only samples were compared, and goes on.

**Cause.** The running hash comes from a table that each host computes at its start. It ended after 2^20 steps, or 10 s on the wall clock, both counted from step 1.

**Fix.** In part. The table now covers every saved step, however long that takes. The limits count from there, on a clock that stands while the host waits for a core. So each host that starts moves the end on, and one worker that knows a step's hash is enough. Workers also carry the hash of `learning_rate` on beyond their tables, from the rates that they use.

A step still has no hash, and the run and a resume from that step warn, in these cases:

- The job has an `lr_scheduler`, and the run has passed the end of the newest host's table. A worker holds only its own stage's schedulers, so it cannot compute the job's hash.
- The job has a `learning_rate`, and every worker has been restarted or has missed a step since the end of its host's table.
- The run is past 2^23 steps, where every table ends, and no worker has carried the hash on from there.

A resume also only warns if 256 calls of `learning_rate` take over 10 s, which counts as a hang. Hosts that train together still compare `learning_rate` at every step, and replicas compare their weights.

**Test.** In `tests/agent/test_data_check.py`: `test_rates_beyond_the_table_may_not_change`, whose case with a scheduler is expected to fail, `test_a_host_with_no_time_hashes_the_saved_steps_and_no_more` and `test_a_worker_carries_the_hash_beyond_its_table_until_it_misses_a_step`.

**Cost.** A starting host computes the rate of every saved step, and each worker keeps 4 bytes for each step. After a warning, do not edit the schedule of steps that are already trained.
