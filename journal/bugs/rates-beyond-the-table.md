# Beyond the table of rates, a resume may compare only samples of the rates

Severity: wrong answer. Status: open.

**How it showed.** A decay that lies beyond the table of rates is moved by a few steps, after the run has passed it. The resume warns that only samples were compared, and goes on.

**Cause.** The running hash comes from a table that each host computes at its start. It ended after 2^20 steps, or 10 s on the wall clock, both counted from step 1.

**Fix.** Nearly whole. The table covers every saved step, however long that takes, and the limits count from there. It keeps its last 2^23 steps, so no run is too long for it.
From the table's last step on, each worker votes the hash of `learning_rate`, or of the settings of the schedulers that it holds, and the coordinator adds them up.
The coordinator and every worker that applies the step remember the result, and one of them is enough.

The table has the rates of a trial on miniatures. A resume must never be refused because the real ones are others. So the hash is carried on only if it agrees with the table's last entry, and only while no optimizer changes its own settings.

A step beyond the newest host's table still has no hash, until any host starts, in two cases. The run warns, and so does a resume from that step.

- The coordinator and every worker have been restarted since the table's end, while their hosts lived on. Taking the hash from the history would close that, if the history also said that it was carried.
- The rates are not those of the trial: the scheduler draws at random or goes by the parameters' sizes, or the optimizer changes them too.

A resume also only warns if 256 calls of `learning_rate` take over 10 s, which counts as a hang.

**Test.** In `tests/agent/test_data_check.py`: `test_rates_beyond_the_table_may_not_change`, `test_rates_beyond_the_longest_table_may_not_change`, `test_stages_with_different_schedulers_carry_the_hash_together` and
`test_rates_that_no_table_would_have_get_no_hash_that_a_resume_would_refuse`. Also `tests/coordinator/test_inputs.py::test_the_hash_of_the_rates_outlives_the_only_worker_beyond_its_table`.
`test_the_hash_is_carried_on_when_all_who_knew_it_have_been_restarted` is expected to fail.

**Cost.** A starting host computes the rate of every saved step, and each worker and the coordinator keep 4 bytes for each step. After a warning, do not edit the schedule of steps that are already trained.
