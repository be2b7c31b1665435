# A layer can act on whether a file exists, or on a global that every layer may set

Severity: wrong answer. Status: fixed.

**How it showed.** The preflight accepts a layer that halves its output while a file exists, and two layers that each may lower a global for a rare input and both multiply by it. Only a spot check may find them.
So it is with a clock in an attribute: after `self.timer = time.time`, a layer that acts on `self.timer()` exits 0 twice, with different losses.

**Found by.** The author of [the rule for such layers](../outside.md), by reading. An independent tester found the clock.

**Cause.** A cache on a disk asks whether its file exists too, and a cache in a global is set and read by every layer. The reading does not tell those from a flag. It knows a stored clock only by its name.

**Fix.** Each has [its own evidence](../outside.md#flags-and-held-clocks).

- The steps pin whether a file exists, or which ones a pattern matches, for each line whose answer can reach a result and fills no cache. So such a job trains until the file comes or goes.
- A clock is known by its value, in whatever attribute, dictionary, default or variable it is held.
- A global is refused if a pass has acted on it without setting it, and only the input decides whether it is set.

**Cost.** One more search of what a layer holds, in the preflight. A job with such a line gets a Python wrapper around `os.stat`.

**Test.** `test_each_is_refused_with_its_way_on`, `test_no_step_counts_once_a_file_has_come_or_gone` and `test_a_layer_may_keep_a_cache_on_a_disk` in `tests/preflight/test_outside.py`
