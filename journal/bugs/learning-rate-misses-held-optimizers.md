# `learning_rate` did not reach optimizers that another one held

Severity: wrong answer. Status: fixed.

**How it showed.** The weights went on changing at a rate of 0.

**Cause.** The rate is set in the outer optimizer's groups, as in a plain loop, and those were not the held ones.

**Fix.** The job is refused if trial updates show that the rate has no effect on a held group. A holder that passes the rate on in `step` still trains, and so does a constant rate.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** None.
