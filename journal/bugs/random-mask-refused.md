# An `optimizer` that gives each matrix a random sparse mask was refused by chance

Severity: broken promise. Status: fixed.

**How it showed.** With 48 matrices and a density of 0.1, one matrix's norm differed from that in the whole model's optimizer. The job was refused, and so was its earlier run.

**Found by.** An independent tester of this fix.

**Cause.** [The comparison](whole-model-optimizer-missed.md) took a random norm's spread to be that of Gaussian elements, plus one sample.

**Fix.** The spread is estimated from how the squares vary among elements, rows and columns, and the sample is pooled over all parameters of one shape.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A difference in the size of random values must be larger to show: about a fifth in a matrix of 64 by 64, and more with a mask.
