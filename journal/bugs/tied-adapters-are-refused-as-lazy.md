# LoRA with `ensure_weight_tying` was refused as a lazy module

Severity: broken promise. Status: fixed.

**How it showed.** The head had "weights with no value yet".

**Found by.** An independent tester of jobs and connectors.

**Cause.** peft gives the head the embedding's trained copy, and the last layer is built without an embedding.

**Fix.** The head's copy starts from the head's own weight, and `tied` joins the two. With the embedding in `target_modules`, peft shares transposed views, which two layers cannot do. That refusal now names the setting.

**Cost.** None.

**Test.** `tests/integrations/test_adapters.py::test_adapters_train_as_in_peft`
