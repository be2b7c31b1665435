# A `Mixture` that was nested, wrapped or held out never reached some examples

Severity: wrong answer. Status: fixed.

**How it showed.** 40 of a source's 90 examples were never used, while others came in every epoch. `verify` passed. An evaluation missed a source's end, and counted another source twice.

**Found by.** Independent testers of ordinary jobs and of other trainers' bug reports.

**Cause.** A mixture is an endless sequence, but its `len` is the sum of its sources' sizes. Whatever stood around it asked for those first positions again and again.

**Fix.** Each read tells a mixture where it stands ([mixtures.md](../mixtures.md)). Within a mixture it is read by its own position. In an evaluation it gives each example once. Within any other data set it is refused, unless its weights are in proportion to its sources' sizes.

**Cost.** A stored run with such a mixture needs a fork.

**Test.** `tests/data/test_mixture_counts.py`: the seeded tests of nested, held-out and wrapped mixtures.
