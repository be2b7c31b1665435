# Beyond the table of rates, the whole run waited while a new worker replayed the scheduler

Severity: crash or hang. Status: fixed.

**How it showed.** A `LambdaLR` took 30 ms, so that the table ended early. A worker was killed at step 1000, and the step after its return took 23 s. The wait grew with the run's age.

**Found by.** An independent tester of [the fix for rates beyond the table](rates-beyond-the-table.md), which caused it.

**Cause.** The new worker stepped a miniature of its scheduler through all earlier steps in its first vote.

**Fix.** A learner does that after it has built its layers, while the others train. In its first vote it makes up only for the steps since.
Voting nothing until it has caught up was rejected: a worker cannot know that a peer has the term, and without one a resume would compare only samples.

**Test.** `tests/worker/test_trainer.py::test_a_learner_beyond_the_table_of_rates_catches_up_with_the_schedule_before_anyone_waits`.

**Cost.** `Learn` has `step`. The run [no longer waits at the table's end](table-s-end-stalls-the-run.md). It still does for a worker that gets its layers in a quiesce and not as a learner: about 25 s for each million steps with an ordinary scheduler.
