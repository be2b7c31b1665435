# After `add_param_group`, no checkpoint could be loaded

Severity: lost work. Status: fixed.

**How it showed.** The resume killed one worker after another with a `ValueError`.

**Cause.** The members of the groups were not saved.

**Fix.** They are saved once they differ from those that the optimizer began with.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_new_or_a_used_optimizer_resumes_with_the_same_bits`

**Cost.** An earlier checkpoint with an added group lacks its members, and is refused with that reason.
