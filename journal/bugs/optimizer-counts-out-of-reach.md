# An optimizer's count that the preflight cannot set is left to spot checks

Severity: wrong answer. Status: fixed.

**How it showed.** An optimizer counts its updates by the size of a global set, and acts on the count only after more than a hundred updates. The preflight accepted it.

**Found by.** Not recorded.

**Cause.** No checkpoint has a global. The preflight finds a count by trying other values of each number that an update changes, and a length was no such number.

**Tried first.** The sizes of sets, dictionaries, deques and texts are now [tried as a layer's are](count-that-no-trial-reaches.md), without putting false entries into them.

A count can still be kept where no trial looks, as in a file or a C library, and by the same argument no trial can find them all. Saving every global is no way out: workers hold different layers, and so have different globals.
The spot checks repeat every such optimizer's update in a fresh process every 32 steps. They stop the run, unless the count acts only in isolated steps.
An independent reader has checked this argument.

**Fix.** [The sealed update](../sealed-update.md) refuses code that can reach a file, a clock or an object that Python cannot look into, before step 1.

**Test.** `test_exact_or_refused_but_never_wrong` in `tests/numerics/test_sealed_update.py`, for "../late: file".
