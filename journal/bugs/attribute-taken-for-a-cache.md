# What a data set put into its own objects in only some loads was taken for a cache

Severity: broken promise. Status: fixed.

**How it showed.** A data set returns its own objects, and sets their `_noise` to a tensor or to `None` at random. In the second epoch, a process that had
loaded the first one and a new process got different hashes for the same batch. Such a difference stops a run, or refuses its resume, with exit 2. The first version compared no such objects.

**Found by.** An independent audit.

**Cause.** [Caches are told from data](cache-in-a-data-set-s-object.md) by an object's first load in each process. An attribute that was absent then, or private and `None` or `{}`, was left out of
that process's hashes for good, so an edit of it also went unnoticed there. A process that first saw it filled did hash it.

**Fix.** If a batch's objects have such attributes, they are emptied, and the batch is loaded again for its hash. Whatever the data set writes then counts, as in a new process. The caches are put back afterwards.

A data set may also write an attribute only because it has read the example before, such as a count of hits. To find those, each process repeats an object's first load, once for each type and name.
One that appears then is still left out. It could also be an edit, so the batch is [computed with and without it](other-constant-taken-for-a-mark.md).

**Test.** In `tests/agent/test_data_check.py`: `test_what_the_data_set_puts_into_its_own_objects_is_no_cache`, `test_an_edit_that_looks_like_a_cache_is_refused_and_the_real_cache_is_kept` and `test_a_data_set_may_mark_the_objects_that_it_has_read_before`.

**Cost.** A micro-batch whose objects have caches is loaded twice. A hash that the version before recorded without such data is still refused at a resume.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
