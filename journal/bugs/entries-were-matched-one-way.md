# An import or a fork dropped a buffer, rounded weights or passed over a hook

Severity: wrong answer. Status: fixed.

**How it showed.** Each with exit 0: a buffer that the checkpoint lacked was drawn anew (loss 7.7 for 0.03), float32 weights were rounded to bfloat16, and the model's own `state_dict` hooks never ran (loss 4.1 for 0.31). `--buffers '*.inv_freq=built,saved'` missed the model's own buffer.
Sound cases were refused: plain SGD, a fork whose table of positions had grown, and `dcp.load` of an export with an unused weight. An export's names had `_checkpoint_wrapped_module`, and those of buffers that are not persistent.

**Found by.** Two independent testers.

**Cause.** Each check listed the faults that it knew, and went by one layer's names.

**Fix.** [One table](../one-table.md), matched both ways. Its first form took a `load_state_dict` that only ties the weights again for one that converts them, which another tester found.

**Cost.** A checkpoint that lacks a buffer needs `--buffers built`.

**Test.** `tests/forks/test_entries.py`
