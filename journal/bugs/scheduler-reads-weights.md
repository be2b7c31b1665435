# A scheduler that read the weights or the gradients gave each layer another rate

Severity: wrong answer. Status: fixed.

**How it showed.** ABEL, which decays the rate when the weights' norm bounces, and a scheduler that divides by the gradient's norm, left the plain loop's losses with exit 0.

**Found by.** An independent tester of jobs.

**Cause.** The trials of schedulers made no update, and the trials of updates had no scheduler.

**Fix.** Both checks of [late coupling](late-coupling-accepted.md) step the scheduler too. The preflight tries six multiples of each count, since such a scheduler must see several periods.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** One more short process in the preflight of a job with an `lr_scheduler`. A spot check of a scheduler that is not PyTorch's own makes four more updates.
