# A layer can act on a global that is set by its own old value

Severity: wrong answer. Status: open.

**How it showed.** The preflight accepts two layers that raise a global maximum for a rare input, and divide by it. Only a spot check may find them. So it is with a flag behind `if rare and self.enabled`.

**Found by.** The author of [the rule for flags](layer-acts-on-a-flag.md), by trying its edges.

**Cause.** A table that grows with the longest input has the same code, and is sound. And the reading does not know whether a setting is on.

**Fix.** None yet. To refuse the second kind refused a sound job of the tests. Left to try: run the layer with a larger input in the preflight, and see whether the first input's result changes.

**Test.** `tests/preflight/test_outside.py::test_a_running_maximum_in_a_global_is_refused` is expected to fail.
