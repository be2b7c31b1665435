# A metric that a resume had redefined failed `replay`, or refused that resume

Severity: wrong answer. Status: fixed.

**How it showed.** A metric was changed to percent, as the manual allows. `replay` of an earlier step then said DIFFERS. With a held-out set, the resume exited 2 and advised `--retract`.

**Found by.** An independent tester of the operator's tools.

**Cause.** Metrics were compared by name, whichever version of the loss had given them.

**Fix.** Once a run's pins show an edit of its metrics, a resume, `verify` and `replay` compare only `lr` among them.

**Cost.** A miscalculated metric is not noticed in such a run. No weight depends on one.

**Test.** `tests/checkpoint/test_allowed_changes.py::test_a_resume_may_redefine_a_metric`
