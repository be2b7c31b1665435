# A scheduler may first go wrong beyond the steps that are tried

Severity: wrong answer. Status: open.

**How it showed.** A lambda takes a milestone out of a list in its closure, which all layers' schedulers share, at a step beyond the table of rates. Only the first layer of each process then drops its rate.

**Found by.** Its author, while fixing [the shared list of milestones](schedulers-share-their-milestones.md).

**Cause.** The trials end after about 10 s, which is some 100,000 steps or more. Beyond them, a change to something shared was not seen, and the positions of groups were compared only at samples 1% apart.
Nor was a resume tried after step 256, so a global that first matters later was lost.

**Fix.** In part.

- Two schedulers skip ahead side by side: to each step that the job's code compares its count with, to each whole number that it can reach, and to samples 5% apart. If they differ, the table is computed as far as that step, and decides. So a jump cannot get a sound job refused.
- The positions of groups are compared at those steps too.
- While the table is computed, the second scheduler is resumed each time the step has doubled, and near the end.
- Beyond the table, the run itself moves two miniatures with one history side by side, just before the real schedulers. If they differ, it stops before that step.

What is left lies beyond the table. One is a global that a resume loses: the two miniatures lose it alike, and a spot check sees it only up to 32 steps later.
The other is a shared change in a scheduler whose hidden state had already changed when the worker began to compare. Its miniatures would have to replay all earlier steps, while the run waits. Trying every step would delay the start of a long job by minutes, on every host.

**Test.** In `tests/numerics/test_schedulers.py`: `test_a_closure_that_schedulers_change_beyond_the_table_is_refused`, `test_a_global_that_a_resume_would_lose_is_refused`, and the case "spikes" of `test_layers_get_all_groups_only_if_a_rate_depends_on_them`.
`test_a_closure_that_changes_at_a_step_that_no_number_tells_stops_the_run_before_that_step` is for the run. `test_a_global_that_first_matters_beyond_the_table_is_refused` is expected to fail.

**Cost.** One more process for each kind of scheduler, if the table ends before the job does. After a false alarm the preflight runs twice, and computes the longer table. Beyond the table, a scheduler that runs the job's code is called twice more in each step.
