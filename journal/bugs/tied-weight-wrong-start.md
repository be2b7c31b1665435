# An optimizer that copied a tied weight saw another initial value on a later stage

Severity: crash or hang. Status: fixed.

**How it showed.** L2-SP failed at step 1 on two stages, with hashes that differed.

**Cause.** The optimizer was made from the value that this stage's builder gave the weight.

**Fix.** Unless the optimizer is PyTorch's own, the weight first gets its value from the layer of its first use.

**Test.** `tests/numerics/test_update_rules.py::test_a_tied_weight_s_optimizer_is_the_same_on_every_stage`

**Cost.** Such a stage builds that layer once, and drops it again.
