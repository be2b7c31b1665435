# After a restore under the same coordinator, recomputed steps were not compared with what it had reported

Severity: wrong answer. Status: fixed.

**How it showed.** A stage was lost at step 60, and the run restored step 40. A bit flipped in the update of step 43. The run reported steps 43 to 60 again with other values, and exited 0.

**Found by.** An independent tester of the core.

**Cause.** Only the history that a coordinator read at its start was binding. Its own steps were not, nor those that its predecessor had reported and not yet recorded.

**Fix.** `StepLog.reported` keeps both kinds from the newest checkpoint on. A difference ends the run with status 2 before it is reported, as it does after a resume.

**Test.** `tests/simulation/test_recomputation.py`.

**Cost.** The coordinator keeps one event for each unsaved step.
