# A fork that lists its groups in another order gets their settings swapped

Severity: wrong answer. Status: fixed.

**How it showed.** With an optimizer or a scheduler of the job's own, the biases got the weight decay and the matrices none.

**Found by.** An independent audit.

**Cause.** A record has the groups by position, and no fingerprint says which parameters each had.

**Fix.** A checkpoint now notes each parameter's place, outside the hash, and a fork with other places is refused. An older checkpoint has no such note. Its fork is refused if a group would keep a saved value that the job gives to another group.

**Test.** `test_a_change_that_cannot_take_effect_is_refused_by_name` in `tests/forks/test_recipes.py`.
