# A flag file for logs stops the run if the layer returns early without it

Severity: broken promise. Status: open.

**How it showed.** A layer returned `f(x)` while a file was absent, and otherwise logged `f(x)` and returned that. Creating the file ended the run with exit 2. The message names `unpinned_files`. With one `return` it trains.

**Found by.** An independent tester of [the pin of a file's existence](layer-acts-on-a-flag.md), with which this is new. We kept that pin, since without it a flag changed the bits in silence.

**Cause.** The reading takes two different `return` statements under a condition for two results.

**Fix.** None yet. Left to try: take them for one if they are the same expression, once each variable is replaced by its only assignment.

**Test.** `tests/preflight/test_outside.py::test_a_flag_for_logs_may_come_although_the_layer_returns_early` is expected to fail.
