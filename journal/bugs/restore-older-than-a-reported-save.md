# In a partition, `restored` named a step older than one that the other side had reported as saved

Severity: broken promise. Status: fixed.

**How it showed.** `restored 40` came 3.4 s after `saved 60`. `verify` excused two minutes, the simulation excused the whole load, and `history`
filtered such events.

**Cause.** The loaded step was compared only with the coordinator's own checkpoints.

**Fix.** Once the workers have loaded, the coordinator asks the store again, and loads again if there is a newer checkpoint. The event has the time of
that request, so it is true at its time, though it is printed when the answer has come. `verify` now allows only for the skew of two hosts' clocks,
the simulation for nothing, and `history` hides no event.

**Test.** `tests/simulation/test_findings.py::test_a_checkpoint_that_a_rival_reports_during_a_restore_takes_the_older_one_s_place`,
`tests/observe/test_verify.py::test_a_restore_may_be_older_than_a_rival_s_checkpoint_only_by_the_skew_of_their_clocks`

**Cost.** One more search for each restore. A side that loads more slowly than the other saves does not train until the partition ends.
