# An optimizer that keeps gradients in its own `zero_grad` trains unlike the plain loop

Severity: wrong answer. Status: fixed.

**How it showed.** A wrapper stepped and cleared its gradients at every fourth call. Three of four gradients were lost, with exit 0.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Each step sets the gradients anew, and no check looked at `zero_grad`.

**Fix.** If `zero_grad` is not PyTorch's, the preflight makes up to 53 updates of a miniature with it, and without. It refuses the job if the weights differ. [One that acts later](zero-grad-that-acts-late.md) remains.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Such a job is refused, even if its plain loop calls the model's `zero_grad`.
