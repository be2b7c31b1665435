# Extra state that a checkpoint cannot hold was assumed constant, even if the optimizer changed it

Severity: wrong answer. Status: open.

**How it showed.** A layer whose `get_extra_state` returns an object with a gain, which the optimizer lowers at each step, passed the preflight. A resume puts the gain back to the builder's.

**Cause.** What cannot be flattened is saved as nothing, so that sound layers with a constant object can train.

**Fix.** Partial. The preflight makes an update, undoes it as a checkpoint would, and compares a hash of the object's contents. If it differs, the job is refused.
That misses an object whose contents cannot be read, and a change that only a later update makes. Comparing at every step would stop sound jobs whose object fills a cache, and
loading pickles from the store would let it run code.

**Test.** `tests/numerics/test_extra_state.py::test_an_update_may_not_change_what_a_checkpoint_cannot_hold`, whose case `late` is expected to fail.

**Cost.** One more update in the preflight, for a kind of layer with such state and an optimizer of the user's.
