# A gradient hook of a fork with --weights-only changed at a resume

Severity: wrong answer. Status: fixed.

**How it showed.** `optimizer` registered a hook that scales each gradient by the weight's first value. After a resume the fork had other bits than its `reference`, with exit 0.

**Found by.** A search for mistakes like [that of the initialised weights](fork-loses-weights-that-optimizer-initialises.md).

**Cause.** After step 0, a layer was built with the parent's weights only if its optimizer was the job's own. So the hook took the builder's.

**Fix.** It gets them too if `optimizer` leaves a hook or an attribute on a parameter, or if a job with `per_layer` has a scheduler.

**Cost.** Such a fork reads those weights at every build.

**Test.** `tests/observe/test_verdicts.py::test_a_hook_keeps_the_parent_s_weights_after_a_resume`
