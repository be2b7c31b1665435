# Extra state that a checkpoint cannot hold was assumed constant, even if the optimizer changed it

Severity: wrong answer. Status: fixed.

**How it showed.** A layer whose `get_extra_state` returns an object with a gain, which the optimizer lowers at each step, passed the preflight. A resume puts the gain back to the builder's.

**Found by.** Not recorded.

**Cause.** What cannot be flattened is saved as nothing, so that sound layers with a constant object can train.

**Tried first.** The preflight makes an update, undoes it as a checkpoint would, and compares a hash of the object's contents. It then makes 53 updates, resumes a new layer from them, and compares a pass of both.
That needs no look into the object. If either differs, the job is refused.

A change that only a later update makes is left to the spot checks, which load a new layer as a resume does, in every step. They stop the run unless the change shows only in [micro-batches that they do not sample](sampling-misses-rare-faults.md).
No preflight can wait for every update. Stopping at any change of the contents would stop sound jobs whose object is a log or a cache. Saving any object takes a pickle, and loading one would let the store run code.
Saving only an object's plain attributes would miss other objects, and would make replicas' hashes differ over a cache.

**Left to try.** The argument holds for an opaque object, but not for a plain one like that above. Its numbers and tensors could be saved as those of an optimizer's helpers are, and be left out of the replicas' hashes.

**Fix.** Every update by the job's own code is followed by a comparison of the extra state that no checkpoint holds. Any change is refused at that step.

**Test.** `test_an_update_may_not_change_what_a_checkpoint_cannot_hold` in `tests/numerics/test_extra_state.py`, for "much-later".
