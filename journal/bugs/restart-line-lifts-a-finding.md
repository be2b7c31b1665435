# A --from-save that is still on the restart line is obeyed again if a later finding advises the same step

Severity: broken promise. Status: fixed.

**How it showed.** A run went back to step 100, and a spot check then failed and advised step 100. A scheduler ran the old line again, and the run went on by itself,
with the faulty host still in it, after each such finding. Only steps in doubt are discarded, but the user may never see the finding.

**Cause.** The advised step was always obeyed, and the store cannot tell the old line from a user who gives that step.

**Fix.** A spent flag never lifts a finding. If the run has gone back to that step before, the advice is `--timeline N --from-save STEP`, and a line without that N is refused with the flags to use.

**Test.** `tests/agent/test_going_back.py::test_a_flag_that_is_still_on_the_restart_line_does_not_lift_a_later_finding`,
`tests/agent/test_going_back.py::test_the_refusal_of_a_spent_flag_names_the_line_to_use_even_if_an_older_version_obeyed_it`.

**Cost.** A script that takes only the step from the advice is refused if the run has gone back to that step before.
