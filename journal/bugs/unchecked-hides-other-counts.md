# With any `unchecked` name, a count that has no name of its own gets no trial

Severity: wrong answer. Status: fixed.

**How it showed.** A job declared a log's count `unchecked`. Another count, the length of a list, scaled a view of the output after 60 calls. A run on two workers exited 0 with other bits than the reference. Without that name the job is refused.

**Found by.** An independent tester, a model.

**Cause.** [The reading of a pass](../leftovers.md) misses a change through such a view. The trials would see it, but such a job got them only for numbers that have a name, and not for lengths, elements or closures.

**Fix.** Every number is tried, except those that have a declared name or are held only by something that has. The same tester then found that a declared meter had exempted the settings that it shared with its layer.

**Test.** `tests/test_open_finds.py::test_unchecked_exempts_only_the_count_that_it_names`.
