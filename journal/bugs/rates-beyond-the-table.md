# Beyond the table of rates, a resume compared only samples of the rates

Severity: wrong answer. Status: fixed.

**How it showed.** A decay that lies beyond the table of rates is moved by a few steps, after the run has passed it. The resume warned that only samples were compared, and went on.

**Found by.** Its author, as what an earlier fix left open.

**Cause.** The running hash comes from a table that each host computes at its start. It ended after 2^20 steps, or 10 s on the wall clock, both counted from step 1.

**Fix.** The table covers every saved step, however long that takes, and the limits count from there. It keeps its last 2^23 steps, so no run is too long for it.
From the table's last step on, each worker votes the hash of `learning_rate`, or of the settings of its schedulers, and the coordinator adds them up.
The coordinator and every worker that applies the step remember the result, and one of them is enough. If all have been restarted, the coordinator takes it from the history, which says whether the votes gave it.

A schedule that draws at random gets each step's real seed in the trial. An independent audit found that it had other seeds there. If it first drew beyond the table, its hash was carried on, and every resume was then refused.
Steps that the version before recorded have the hash of the other draws, so the first resume of such a run compares only samples, and warns.

The table has the rates of a trial on miniatures, and the real ones may be others: a scheduler may go by the parameters' sizes or values, and an optimizer may change its own settings. Those steps used to get no hash.
So a worker now votes the settings of such a miniature, which it makes from the table's values and steps beside the real scheduler. The hash is carried on only if it agrees with the table's last entry.

The table also ended, as if at a hang, if 256 calls of `learning_rate` took over 10 s. Slow rates are now computed in shorter blocks.

**Test.** In `tests/agent/test_data_check.py`: `test_rates_beyond_the_table_may_not_change`, `test_rates_beyond_the_longest_table_may_not_change`, `test_stages_with_different_schedulers_carry_the_hash_together` and
`test_rates_that_are_not_the_trial_s_have_the_hash_of_a_longer_table`. Also `tests/coordinator/test_inputs.py::test_the_hash_of_the_rates_outlives_the_only_worker_beyond_its_table`.
Also `test_random_rates_beyond_the_table_may_not_change` and `tests/coordinator/test_inputs.py::test_the_hash_of_the_rates_is_carried_on_from_the_history_if_the_votes_had_it`.
Also `test_a_worker_that_starts_beyond_the_table_catches_up_with_the_schedule` and `test_slow_rates_are_no_hang`.

**Cost.** A starting host computes the rate of every saved step, and each worker and the coordinator keep 4 bytes for each step. When it gets its layers [near the table's end](table-s-end-stalls-the-run.md) or beyond, a worker with an `lr_scheduler` first steps its miniature through all earlier steps. That holds the run up for about 25 s for each million steps, unless the worker [is a learner](new-worker-replays-the-scheduler.md).
