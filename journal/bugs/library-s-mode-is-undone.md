# Under a root in eval mode, a mode that a library had chosen was undone

Severity: wrong results. Status: fixed.

**How it showed.** A builder loads a model in eval mode, and an installed package calls `model.backbone.eval()` or `model.head.train()`. The run called `train()` on the whole, so the backbone got dropout. The same line in the job's own file kept all modes as built.

**Found by.** Reading the code of [the comparison](../untouched-module.md#what-no-longer-guesses).

**Cause.** No call of a library's counted, since peft and `weight_norm` copy a parent's mode by such calls.

**Fix.** A call counts unless it is shown to be no choice. That is one within `from_pretrained`, or `train(flag)` with a flag that the module already has, or with `False` after a module above it has had a call.
A first attempt took every part in training mode for a choice, but peft leaves its new adapters so. A second took any class with `from_pretrained` for a loader, as `nn.Embedding` has one.

A library's `train(False)` after the root's `eval()` cannot be told from a copy, and is still undone, as a plain loop's `train()` would. A stored run of 0.4.0 keeps its modes.

**Test.** In `tests/cutting/test_builders.py`: `test_a_mode_that_a_library_chooses_stays_under_a_root_in_eval_mode`, and `test_adapters_that_are_added_in_place_leave_the_eval_mode_of_from_pretrained`.
