# Beyond the table of rates, a resume may compare only samples of the rates

Severity: wrong answer. Status: open.

**How it showed.** A decay that lies beyond the table of rates is moved by a few steps, after the run has passed it. The resume warns that only samples were compared, and goes on.

**Cause.** The running hash comes from a table that each host computes at its start. It ended after 2^20 steps, or 10 s on the wall clock, both counted from step 1.

**Fix.** Nearly whole. The table covers every saved step, however long that takes, and the limits count from there. It keeps its last 2^23 steps, so no run is too long for it.
From the table's last step on, each worker votes the hash of `learning_rate`, or of the settings of the schedulers that it holds, and the coordinator adds them up.
The coordinator and every worker that applies the step remember the result, and one of them is enough. If all have been restarted, the coordinator takes it from the history, which says whether the votes gave it.

A schedule that draws at random gets each step's real seed in the trial. An independent audit found that it had other seeds there. If it first drew beyond the table, its hash was carried on, and every resume was then refused.
Steps that the version before recorded have the hash of the other draws, so the first resume of such a run compares only samples, and warns.

The table has the rates of a trial on miniatures. A resume must never be refused because the real ones are others. So the hash is carried on only if it agrees with the table's last entry, and only while no optimizer changes its own settings.

A step beyond the newest host's table still has no hash, until any host starts, if the rates are not those of the trial: the scheduler goes by the parameters' sizes, or the optimizer changes them too.
The run warns, and so does a resume from that step. Left to try: let the workers step a miniature beside the real scheduler, and vote its hash.
That would also close a narrow gap, seen only by reading. If an optimizer first changes its settings beyond the table, and its stage is restored to exactly that step, a hash is carried on that a resume refuses.

A resume also only warns if 256 calls of `learning_rate` take over 10 s, which counts as a hang.

**Test.** In `tests/agent/test_data_check.py`: `test_rates_beyond_the_table_may_not_change`, `test_rates_beyond_the_longest_table_may_not_change`, `test_stages_with_different_schedulers_carry_the_hash_together` and
`test_rates_that_no_table_would_have_get_no_hash_that_a_resume_would_refuse`. Also `tests/coordinator/test_inputs.py::test_the_hash_of_the_rates_outlives_the_only_worker_beyond_its_table`.
Also `test_random_rates_beyond_the_table_may_not_change` and `tests/coordinator/test_inputs.py::test_the_hash_of_the_rates_is_carried_on_from_the_history_if_the_votes_had_it`.
`test_rates_that_go_by_a_parameter_s_size_have_a_hash_beyond_the_table` is expected to fail.

**Cost.** A starting host computes the rate of every saved step, and each worker and the coordinator keep 4 bytes for each step. After a warning, do not edit the schedule of steps that are already trained.
