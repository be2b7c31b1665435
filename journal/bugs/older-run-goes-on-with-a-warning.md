# A run of revision 1 goes on with a weakened auxiliary loss, or with held-out losses that depend on the layout

Severity: wrong answer. Status: open.

**How it showed.** A job that is refused for a new run, for [an injected loss](injected-auxiliary-loss.md) or [an evaluation with a memory](evaluation-depends-on-the-layout.md),
resumes a run that an earlier version began. It gets a warning, and exits with 0.

**Cause.** The mended job has other layers or other evaluations, so it cannot resume that run.

**Fix.** None. Refusing was tried, and undone: it stranded runs whose training is exact, and runs whose auxiliary loss was weighted for the sum on purpose. To get a right
answer, export the weights, mend the job and begin a new run.

**Test.** `tests/preflight/test_hidden_state.py::test_a_run_of_the_first_revision_reports_no_loss_that_is_not_exact`, which is expected to fail.

**Cost.** None.
