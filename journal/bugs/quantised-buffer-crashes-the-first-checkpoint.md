# A `qint8` or `complex32` buffer crashed every worker at the first checkpoint

Severity: lost work. Status: fixed.

**How it showed.** The job trained, and then failed with a `KeyError` in Unbroken's own code.

**Cause.** safetensors has no such type, and nothing tried to write the state before the first checkpoint.

**Fix.** Every hash of the state checks each tensor's type. So the job is refused before step 1, or stopped at the step where such a tensor appears.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_type_that_no_shard_can_hold_is_refused_by_name`

**Cost.** None.
