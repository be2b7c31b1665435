# After `add_param_group`, no checkpoint could be loaded

Severity: lost work. Status: fixed.

**How it showed.** The resume killed one worker after another with a `ValueError`.

**Cause.** The members of the groups were not saved.

**Fix.** They are saved once they differ from those that the optimizer began with.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** An earlier checkpoint with an added group lacks its members, and is refused with that reason.
