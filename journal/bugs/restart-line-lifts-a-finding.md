# A --from-save that is still on the restart line is obeyed again if a later finding advises the same step

Severity: broken promise. Status: open.

**How it showed.** A run went back to step 100, and a spot check then failed and advised step 100. A scheduler ran the old line again, and the run went on by itself,
with the faulty host still in it. Only steps in doubt are discarded, but the user may never see the finding. Take the flag off the line once it has been obeyed.

**Cause.** The advised step is always obeyed, and the store cannot tell the old line from the one that the message asks for.

**Fix.** None. Ignoring a spent flag here also ignores the user who follows the advice, which the same file's tests require to work each time. The advice could add
`--timeline N`, but then `--from-save` with the advised step would no longer resume a run, as it always has.

**Test.** `tests/agent/test_going_back.py::test_a_flag_that_is_still_on_the_restart_line_does_not_lift_a_later_finding`, expected to fail.

**Cost.** None.
