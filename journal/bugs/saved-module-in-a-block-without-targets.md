# LoRA on some blocks crashed if it saved a module of the others

Severity: crash. Status: fixed.

**How it showed.** `layers_to_transform` with `modules_to_save=["input_layernorm"]` ended with peft's `NoMatchingPeftModuleError`.

**Found by.** An independent tester of ordinary jobs.

**Cause.** A block with only a saved module counted as adapted, so peft got a model without any target.

**Fix.** Only a block with a target counts.

**Cost.** None.

**Test.** `tests/integrations/test_own_losses.py::test_a_block_may_have_a_saved_module_and_no_target`
