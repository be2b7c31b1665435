# Optimizers that look across parameters were accepted, and then worked on each layer by itself

Severity: wrong answer. Status: fixed.

**How it showed.** Prodigy made through a dictionary, clipping in a hook with a rate of 0 or a high bound, and block coordinate descent all trained differently from the plain loop, with exit 0.

**Cause.** The trial's twins had the originals' names, kept a rate of 0, and had small gradients. No trial varied which other parameters there were. Spot checks skipped PyTorch's classes even if they had hooks.

**Fix.** Twins have their own names, a rate that is not 0, and huge gradients. Updates of miniatures under one optimizer for the whole model are compared with those under one for each layer, at three sizes of gradient. If updates draw random numbers, the number of parameters that move is compared. Since an independent audit showed that a little dithering hid any other difference, so are the weights, against the spread between two seeds. Spot checks no longer skip optimizers with hooks.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** The preflight takes up to about three seconds more for an optimizer that is not PyTorch's own. Those are seconds of processor time, so a busy host makes the same trials as the others.
