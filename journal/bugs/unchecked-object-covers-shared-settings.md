# An `unchecked` object exempts a count in the settings that it refers to

Severity: wrong answer. Status: open.

**How it showed.** A job declared a log's meter `unchecked`. The meter referred to the layer's settings, and a count in those scaled a view of the output after 60 calls. A run on two workers exited 0 with other bits than the reference.

**Found by.** An independent tester, a model.

**Cause.** Two checks must both miss it. [The reading of a pass](../leftovers.md) misses a change in place through `torch.narrow`, and refuses the same count as a plain factor. The trials skip all that a declared object holds, even if the layer also holds it by another name.

**Fix.** None yet. `numbers` in `preflight/checks/counters.py` could exempt only what it cannot reach without passing a declared name.

**Test.** `tests/test_open_finds.py::test_unchecked_does_not_exempt_what_the_layer_holds_by_another_name_too`.
