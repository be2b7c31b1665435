# `torch.linalg.lstsq` gave other bits from call to call

Severity: wrong answer. Status: fixed.

**How it showed.** 200 calls on one problem gave 41 different results. A job that used it was refused or stopped, if a check happened to notice.

**Cause.** Its default driver takes a list of the columns not to pivot. With PyTorch's `fill_uninitialized_memory` the results are all equal, so that list is left uninitialized.

**Fix.** On the CPU the driver gelsd takes the place of gelsy.

**Test.** `tests/device/test_least_squares.py`

**Cost.** An SVD is slower than a QR factorization. A run of revision 1 keeps its old arithmetic.
