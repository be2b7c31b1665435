# An evaluation sees a flag that the next step sets for good

Severity: wrong answer. Status: open.

**How it showed.** A layer set `self.hard = True` from step 5 on, and never cleared it. The evaluation of step 4 had the flag, and a spot check ended the run.

**Found by.** An independent tester of the fix for [values of the next step](evaluation-sees-the-next-step.md).

**Cause.** A worker evaluates a step after the passes of the next one. A training pass at the evaluated step restores only what that step assigns.

**Fix.** None yet. Not tried: save the layer's plain attributes before the next step's passes, and put them back for the evaluation.

**Cost.** None.

**Test.** `tests/worker/test_evaluation.py::test_an_evaluation_lacks_a_flag_that_the_next_step_sets`, which is expected to fail for a flag that no step clears.
