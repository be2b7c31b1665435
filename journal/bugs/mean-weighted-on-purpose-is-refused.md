# An older run that multiplied its injected mean loss by a fixed count is refused

Severity: broken promise. Status: cannot be fixed.

**How it showed.** A run of revision 1 injects an auxiliary loss that is a mean, times a number that its author chose to make up for the division by the count. It has trained as meant, and its resume is refused.

**Found by.** Not recorded.

**Cause.** [A run whose injected mean was weakened is refused](older-run-goes-on-with-a-warning.md). The two jobs can be the same program: only their authors know whether a factor of 4 is a weight or a count.

**Fix.** None is possible without letting the wrong runs go on. The refusal says to set `auxiliary_loss_is_summed = True` on the layer, and the run then goes on with the same bits.
An independent reader has checked this argument.

**Test.** `tests/preflight/test_hidden_state.py::test_a_run_of_the_first_revision_goes_on_if_it_multiplied_its_mean_by_the_count` is expected to fail.

**Cost.** One line in the job.
