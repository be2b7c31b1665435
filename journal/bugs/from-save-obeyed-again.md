# --from-save was obeyed again at each restart, also after the run had finished

Severity: lost work. Status: fixed.

**How it showed.** A scheduler ran the same line again, and the run went back past checkpoints that it had reported since. A late host took a finished
run's last checkpoint away.

**Cause.** Nothing recorded that the flag had been obeyed.

**Fix.** A flag is spent once a timeline has begun at its step, or an older version's history shows that it went back there. `--timeline N` goes back
again, once. The step that a failed spot check advises is always obeyed, and a refused resume does not spend its flag.

An independent audit found that a scheduler which repeated a refused resume used up the 400 timelines, after which the run could never go back, not even
after a failed spot check. The flag is now refused after ten tries in a row.

**Test.** `tests/agent/test_going_back.py::test_a_flag_stays_spent_when_its_checkpoint_is_gone_and_after_another_flag`, and the tests after it

**Cost.** Going back twice to one step takes a second flag. A scheduler that restarts a failed run goes back by itself if its line has the very step
that the finding advises: the store cannot tell that line from the one that the message asks the user for. Only steps in doubt are discarded.
