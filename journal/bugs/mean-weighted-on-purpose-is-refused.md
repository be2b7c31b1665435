# An older run that multiplied its injected mean loss by a fixed count is refused

Severity: broken promise. Status: fixed.

**How it showed.** A run of revision 1 injects an auxiliary loss that is a mean, times a number that its author chose to make up for the division by the count. It has trained as meant, and its resume is refused.

**Found by.** Not recorded.

**Cause.** [A run whose injected mean was weakened is refused](older-run-goes-on-with-a-warning.md). The two jobs can be the same program: only their authors know whether a factor of 4 is a weight or a count.

**Fix.** Nothing guesses any more what the author meant, since there is [only one arithmetic](../one-arithmetic.md). An injected loss is refused in every run, with the way to
return it instead. The resume of the mended job then names the `--init-from` that carries the run on, with its weights and optimizer state.

**Test.** `tests/preflight/test_hidden_state.py::test_an_injected_loss_is_refused_however_it_is_weighted`, and `tests/forks/test_recipes.py::test_a_refused_resume_names_the_fork_only_if_that_would_be_accepted`.

**Cost.** The job must be mended, and `auxiliary_loss_is_summed` is gone.
