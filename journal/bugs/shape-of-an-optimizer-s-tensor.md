# A state hash does not cover the shape of an optimizer's tensor

Severity: wrong answer. Status: not a bug.

**How it showed.** A reader noticed that a layer state's hash covers only its tensors' bytes, and that an optimizer takes its tensors' shapes and types from the checkpoint.

**Cause.** None. The manifest has a checksum of each whole shard, with its header, so a shard with another shape or type is reported as damaged.
Whoever can also rewrite the manifest can rewrite any hash in it, and so any value of the optimizer. Hashes find accidents, and are no defence against someone who can write to the store.

**Fix.** None is needed.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_another_shape_or_type_of_an_optimizer_s_tensor_in_a_shard_is_damage`

**Cost.** None.
