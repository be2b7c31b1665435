# A layer can act on whether a file exists, or on a global that every layer may set

Severity: wrong answer. Status: open.

**How it showed.** The preflight accepts a layer that halves its output while a file exists, and two layers that each may lower a global for a rare input and both multiply by it. Only a spot check may find them.
So it is with a clock in an attribute: after `self.timer = time.time`, a layer that acts on `self.timer()` exits 0 twice, with different losses.

**Found by.** The author of [the rule for such layers](../outside.md), by reading. An independent tester found the clock, which has no test yet.

**Cause.** A cache on a disk asks whether its file exists too, and a cache in a global is set and read by every layer. The reading does not tell those from a flag. It knows a stored clock only by its name.

**Fix.** None yet. Left to try: pin a file's absence for the lines whose answer can reach a result, unless the job writes that file.

**Test.** `tests/preflight/test_outside.py::test_a_layer_that_acts_on_a_flag_is_refused` is expected to fail.
