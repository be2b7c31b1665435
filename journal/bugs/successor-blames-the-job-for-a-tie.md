# A run that a tie had paused blamed the job when the coordinator's side was lost

Severity: crash or hang. Status: fixed.

**How it showed.** Two machines kept differing about a sum, so the run paused. The sound one died with the coordinator. The successor exited 1, and said that the job was not deterministic.

**Found by.** The simulation, with seed 47000000370.

**Cause.** A successor drops the state of a doubted worker that nothing confirms. That counted as one more failed attempt, and only attempts with a claim were excused for the lack of a second machine.

**Fix.** This is excused too, and the run pauses. It still goes back to the last checkpoint, since the successor has not read the history, which could confirm that state.

**Test.** `tests/simulation/test_bad_machines.py::test_the_loss_of_the_coordinator_s_side_of_a_tie_does_not_blame_the_job`.
