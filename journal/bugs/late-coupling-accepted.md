# An optimizer that looked across layers only after a warm-up was accepted

Severity: wrong answer. Status: fixed.

**How it showed.** A hook clipped by the global norm from step 100 on, or only large tensors. An optimizer skipped spikes once a window had filled. Each acted layer by layer, with exit 0.

**Found by.** An independent tester of jobs.

**Cause.** The trials ended after 53 updates of tiny tensors. A spot check added a twin to the groups, which a hook's own list of parameters lacks, and both of the twin's gradients were spikes.

**Fix.** The preflight takes one optimizer for several layers to each count that the code names, and requires that other gradients and weights in one layer never change another's weights. A spot check does the same from the real state: it calls `optimizer` with a second real layer, loads the sample, and varies only that layer. Only weights are compared, so a log of a global norm is fine, and so is clipping each layer by itself.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Up to 6 s of the preflight for a slow optimizer, and usually under 1 s. A spot check of an optimizer that is not PyTorch's own makes two more updates, of two layers. `reference` has no spot checks. [One form](rare-effect-across-layers.md) is left.
