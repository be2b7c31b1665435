# `compile=True` with an empty cache ended in a RecursionError

Severity: crash or hang. Status: fixed.

**How it showed.** The preflight failed as the compiler imported setuptools.

**Found by.** A repeat of the case that showed [the lost hooks](compile-drops-hooks.md).

**Cause.** To learn whose module reads a file, a listener looked at a folder, and was told of that too.

**Fix.** Listeners hear nothing while one of them runs.

**Cost.** None.

**Test.** `tests/data/test_listeners.py`
