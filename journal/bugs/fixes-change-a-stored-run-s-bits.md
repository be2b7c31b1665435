# A stored run went on with other bits after four fixes

Severity: wrong answer. Status: fixed.

**How it showed.** A run of 0.3.0 whose compiled layers had lost their hooks resumed with those hooks, and exited 0.

**Found by.** The author of those fixes.

**Cause.** They changed what some jobs compute, but `REVISION` stayed 2. It could not be raised, since a run's revision was read from its format.

**Fix.** A run records its revision. Each fix since 0.3.0 that can change a bit was gone through:

| fix | an older run that it concerns |
|---|---|
| [hooks of compiled modules](compile-drops-hooks.md) | is refused at the start, if like modules differ in their hooks. Asking the compiler would depend on the layout, as the bug did. |
| [a compiled float from `random`](compile-misreads-a-random-float.md) | stops when such a graph is compiled. A layer that branches on the draw never was compiled, and resumes. |
| [groups from a configuration](groups-shared-between-layers.md) | stops when its first optimizer is built. |
| hooks in a fork of weights | is refused if it has had another layout between two steps. Otherwise it has its own bits. |
| a fork's rates, decay and first weights | has its own bits, since only the fork's first checkpoint is made otherwise. |
| mixtures, token shards and adapters | is refused by its fingerprint or its pins. |
| loading in the worker | has the bits that `reference` always gave it. |

Computing a recorded step again would be one rule for all. But it needs the whole model in one process, and misses a hook that is idle in that step.
A hook that a layer adds to a compiled module only after its first pass is not seen.

**Cost.** The first workers of an older run load the job after the preflight, and not beside it. A run with such hooks is refused even if its layout never lost one.

**Test.** `tests/golden/test_revision_2.py`. The first three cases were also stored by 0.3.0 itself, and each exited 2 with the fork.
