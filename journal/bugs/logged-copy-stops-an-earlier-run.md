# An earlier run stopped if its hook kept an average of the weights that it only logged

Severity: lost work. Status: fixed.

**How it showed.** A hook averaged the weights, and printed their distance from that average. An earlier version's checkpoint lacked the average, so the resumed run stopped.

**Found by.** The author of [the fix for copies that each update makes anew](logging-hook-ends-an-earlier-run.md).

**Cause.** Nothing told whether a copy that is carried on ever reaches a weight.

**Fix.** The preflight overwrites a miniature's copies with 0, with 10,000 and with NaN, before the updates [at which the code may act](optimizer-state-in-a-global.md). If no weight changes, and those updates have run all of the job's code that loads a value, a checkpoint may lack the copies.
A hook with a branch that no trial takes still stops the run, on purpose: that branch may roll the weights back.

**Test.** Such a checkpoint is now refused for a plain resume if the job has code of its own in an update. See [the sealed update](../sealed-update.md), and `tests/golden/test_own_optimizers.py`.

**Cost.** The logged average begins anew at that resume, as it did in the earlier version. A job with such copies has one more process for each of the first three layers of a kind.
