# An optimizer's count that the preflight cannot set is left to spot checks

Severity: wrong answer. Status: cannot be fixed.

**How it showed.** An optimizer counts its updates by the size of a global set, and acts on the count only after more than a hundred updates. The preflight accepted it.

**Found by.** Not recorded.

**Cause.** No checkpoint has a global. The preflight finds a count by trying other values of each number that an update changes, and a length was no such number.

**Fix.** The sizes of sets, dictionaries, deques and texts are now [tried as a layer's are](count-that-no-trial-reaches.md), without putting false entries into them.

A count can still be kept where no trial looks, as in a file or a C library, and by the same argument no trial can find them all. Saving every global is no way out: workers hold different layers, and so have different globals.
The spot checks repeat every such optimizer's update in a fresh process every 32 steps. They stop the run, unless the count acts only in isolated steps.
An independent reader has checked this argument.

**Test.** In `tests/checkpoint/test_optimizer_state.py`: `test_a_count_by_the_size_of_a_global_is_refused_at_the_start`. `test_a_count_in_a_file_is_refused_at_the_start` is expected to fail.

**Cost.** None.
