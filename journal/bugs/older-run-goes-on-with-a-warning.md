# A run of revision 1 went on with a weakened auxiliary loss, or with held-out losses that depend on the layout

Severity: wrong answer. Status: fixed.

**How it showed.** A job that is refused for a new run, for [an injected loss](injected-auxiliary-loss.md) or [an evaluation with a memory](evaluation-depends-on-the-layout.md),
resumed a run that an earlier version began. It got a warning, and exited with 0.

**Cause.** Refusing all such runs had been tried, and undone: it stranded runs whose training is exact, and runs whose auxiliary loss was weighted for the sum on purpose.

**Fix.** The preflight tells the cases apart. It gives the layer each example twice. If the injected gradient does not grow, it is that of a mean, and dividing it by a count above 1 has weakened it. That run is refused with the reason.
A loss that grows with the batch may be weighted for the sum, so its run goes on with a warning, as does one whose layer cannot take the doubled batch. With a count of 1 nothing is weakened.
A mean that was multiplied by a fixed count on purpose looks just like one that was not. The refusal says to set `auxiliary_loss_is_summed = True` on such a layer, and the run then goes on with the same bits.

A run whose evaluation has a memory has trained rightly, so it goes on. Its new `evaluated` events have the loss `null`, instead of one that depends on the layout.

**Test.** `tests/preflight/test_hidden_state.py::test_an_injected_loss_is_refused_however_it_is_weighted`

**Cost.** One more pass in the preflight of such a run. A few sound runs need that one line in their job.

**Since then.** There is [only one arithmetic](../one-arithmetic.md). Such a job is refused in an older run as in a new one.
