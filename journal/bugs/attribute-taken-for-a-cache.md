# What a data set puts into its own objects in only some loads is taken for a cache

Severity: broken promise. Status: open.

**How it showed.** An independent audit wrote a data set that returns its own objects, and sets their `_noise` to a tensor or to `None` at random. In the second epoch, a process that had
loaded the first one and a new process got different hashes for the same batch. Such a difference stops a run, or refuses its resume, with exit 2. The first version compared no such objects.

**Cause.** [Caches are told from data](cache-in-a-data-set-s-object.md) by an object's first load in each process. An attribute that was absent then, or private and `None` or `{}`, is left out of
that process's hashes for good, so an edit of it also goes unnoticed there. A process that first sees it filled does hash it.

**Fix.** None yet. It needs to be known whether the data set or a layer wrote the attribute. Learning that for a whole class would bring the older bug back wherever `job()` fills one example's cache.
The older fix stays, since lazy properties are more common. Return a new object or a copy from `__getitem__`.

**Test.** `tests/agent/test_data_check.py::test_what_the_data_set_puts_into_its_own_objects_is_no_cache`, an expected failure.
