# A --from-save that is still on the restart line is obeyed again if a later finding advises the same step

Severity: broken promise. Status: open.

**How it showed.** A run went back to step 100, and a spot check then failed and advised step 100. A scheduler ran the old line again, and the run went on by itself,
with the faulty host still in it, after each such finding. Only steps in doubt are discarded, but the user may never see the finding.

**Cause.** The advised step was always obeyed, and the store cannot tell the old line from a user who gives that step.

**Fix.** In part. If the run has gone back to that step before, the advice is now `--timeline N --from-save STEP`. A spent line with `--timeline` never lifts a finding, and one without does so only once.
To refuse that once too takes one line in `agent/going_back.py`. But it would refuse the user, or the script, that goes back to a step, meets a finding and gives the advised step, which has always worked and is the same line.
Use `--timeline` on a scheduler's line, or take the flag off once it has been obeyed.

**Test.** `tests/agent/test_going_back.py::test_a_restart_line_cannot_lift_findings_again_and_again`.
`tests/agent/test_going_back.py::test_a_flag_that_is_still_on_the_restart_line_does_not_lift_a_later_finding` is expected to fail.

**Cost.** After a second such finding, `--from-save` alone is refused, and the refusal names the `--timeline` to add.
