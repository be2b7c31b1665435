# `from_pretrained` made another model of some exports than the run had trained

Severity: wrong answer. Status: fixed.

**How it showed.** With two replicas, the fused q, k and v of a `sarvam_moe` had only one of the three. `--dtype bfloat16` rounded a router's biases, and 21 of 128 tokens went to other experts. A mixture of experts raised in `generate` for a padded batch.

**Found by.** An independent tester who tried other trainers' bug reports and the files that users bring. The new test then showed that transformers skipped DoRA's magnitudes in an export of only adapters. Eager attention with a cap on the scores was lost too.

**Cause.** The export undid transformers' conversions shard by shard, converted every tensor, and copied the configuration as transformers saves it.

**Fix.** A tensor waits until all that are fused with it have been read. Those that transformers loads as float32 keep their type. The configuration has no `output_router_logits`, and names eager attention where that matters. Magnitudes have the names that both libraries read.

**Cost.** The waiting tensors take memory. The export's own loss has no balance loss unless it is asked for.

**Test.** `tests/integrations/test_exports.py`: `test_an_export_is_the_trained_model`.
