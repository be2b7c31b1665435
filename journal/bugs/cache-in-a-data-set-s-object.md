# What a layer cached in a data set's objects was taken for other data

Severity: broken promise. Status: fixed.

**How it showed.** An independent audit gave a data set objects with a `cached_property` that the first layer reads. The first version trained it. Now the second evaluation stopped the run with exit 2,
and without a held-out set, a resume in the second epoch was refused.

**Cause.** The data set returns the same object each time. Its hash covered the cache from the second load on, but not in a new process.

**Fix.** A process remembers which attributes an object had when it first hashed it, which is before any layer has seen it. Later ones do not count, nor does what is put into a private attribute that was `None` or an empty dictionary.
The hash of a first load is what it was. A cache of another kind must still be left out of `__getstate__`, and a run that has already recorded a cache's hash is still refused.

**Test.** `tests/agent/test_data_check.py::test_what_a_layer_caches_in_the_data_set_s_objects_is_no_edit`

**Cost.** A weak reference for each such object, about 400 bytes, while it lives.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
