# A checkpoint with an MX data type was reported as saved, and could not be loaded

Severity: lost work. Status: fixed.

**How it showed.** With a `float8_e8m0fnu` or `float4_e2m1fn_x2` buffer, a resume and `export` called the checkpoint damaged.

**Cause.** `safetensors.torch.load` knows fewer types than `save`.

**Fix.** Shards are decoded with a table of all types that the state may have, so earlier checkpoints load too. The preflight takes each kind of layer's real state through a shard.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_every_type_that_is_accepted_comes_back_from_a_shard`

**Cost.** None.
