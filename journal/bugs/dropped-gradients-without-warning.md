# Most of a gradient was lost in the integer sum, and the run gave no warning

Severity: broken promise. Status: fixed.

**How it showed.** Two thirds of a 1024 x 3 parameter, and three quarters of a table, were never trained.

**Cause.** The sample had a stride that could be a multiple of the width, was taken in micro-batch 0 only, and counted elements that had no gradient there.

**Fix.** The sample is of random places among the elements that are not zero, and from step 4 on it is taken in every micro-batch.

**Test.** `tests/numerics/test_gradients.py::test_lost_elements_get_a_warning`

**Cost.** At steps 4, 8, 16 and so on, and at every 128th, each micro-batch reads 1,024 elements of each gradient, or all of one that is mostly zero.
