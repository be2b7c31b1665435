# NumPy and PyTorch drew the same random numbers in every call

Severity: wrong answer. Status: fixed.

**How it showed.** `numpy.random.randint(4)` equalled `torch.randint(4, ())` in all of 640 examples. In a plain loop it does in a quarter.

**Cause.** Both libraries use the same Mersenne Twister, and both were seeded with the same 32 bits.

**Fix.** NumPy's seed is offset by a constant, also while the job file loads. That is revision 2 of the arithmetic. A run's `run.json` has always had the
revision, as `format`. Hosts, spot checks and `replay` now read it and compute as that revision did, where any other number used to be refused.

**Test.** `tests/device/test_seeds.py::test_numpy_and_torch_have_streams_of_their_own`, `tests/golden/test_older_runs.py`

**Cost.** A new run of a job that draws from NumPy's global generator has other bits than before. An older run keeps its bits, and so its equal draws.

**Since then.** There is [only one arithmetic](../one-arithmetic.md). A run of revision 1 that draws from NumPy goes on as a fork.
