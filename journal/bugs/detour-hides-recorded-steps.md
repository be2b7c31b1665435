# After a return to a checkpoint that was set aside, the steps in between were not read

Severity: broken promise. Status: fixed.

**How it showed.** A run went back from step 400 to 0, trained 6 steps, and returned to 400. A resume then compared its data and rates with those 6 steps only, and `status` showed step 6. Steps that the history lacked got no warning either.

**Found by.** An independent tester of the operator's tools.

**Cause.** Both read the history backwards as if it were in the order of the steps.

**Fix.** The check takes each step in turn, wherever it is, and warns of the first that is missing. `status` shows no step from before a dead run's checkpoint.

**Test.** `tests/data/test_start.py::test_the_steps_behind_a_detour_to_an_earlier_checkpoint_are_compared`, `tests/data/test_start.py::test_a_step_that_the_history_lacks_gets_a_warning` and `tests/observe/test_status.py::test_a_dead_run_shows_no_step_of_a_detour_that_it_has_returned_from`.

**Cost.** A host that looks for a missing step reads the whole history.
