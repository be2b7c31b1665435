# A hook that saved weights switched a check off

Severity: wrong answer. Status: fixed.

**How it showed.** From update 120 one hook clipped all gradients together, and another called `torch.save`. The run exited 0, unlike the plain loop.

**Found by.** An independent tester of [the fix](spot-check-overwrites-saved-weights.md). No release had this bug.

**Cause.** In a confined trial `torch.save` failed, and a trial that failed counted as passed.

**Fix.** `torch.save` is discarded as other writes are. A spot check also compares the weights if both of its updates raise.

**Test.** `tests/preflight/test_other_layers.py::test_a_hook_that_fails_when_it_is_confined_hides_no_dependence` and `tests/preflight/test_other_layers.py::test_a_confined_trial_may_call_torch_save_and_fill_a_queue`.

**Cost.** None. A hook that fails before the weights change still hides a dependence from these trials.
