# `orthogonal_` and `trunc_normal_` in `optimizer` escaped the comparison with the whole model

Severity: wrong answer. Status: fixed.

**How it showed.** `optimizer` gave the last matrix a gain of 0.01, as PPO does. Every layer got that gain, with exit 0.

**Found by.** An independent tester of jobs.

**Cause.** Those functions return at once for a tensor on the meta device. So no write was seen, and real parameters were never tried.

**Fix.** If `torch.nn.init` looks at a stand-in, that counts as a write. The job now trains as in the plain loop.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A run that was begun with the wrong weights cannot be resumed.
