# A label in an object that is nearly always the same was not compared between hosts

Severity: wrong answer. Status: fixed.

**How it showed.** An object in a batch has a label that is a positive integer or a text, and the same in every micro-batch sampled. A copy of the data in which some of these labels differ was accepted. So was one whose label shares a tuple with a time of the same type.

**Cause.** The attribute was left out of the hash, since it could not be told from [a rank or a host's name](process-id-in-a-batch.md).

**Fix.** A constant is no longer left out. Each process [hashes its own constant as the run's](other-mark-of-a-process-in-a-batch.md), and every exception as it is. Only times, process ids and values that change from load to load are left out,
and within a tuple or list of up to eight items only their positions.

**Test.** In `tests/agent/test_data_check.py`: `test_an_edit_of_a_label_that_looks_like_a_note_is_refused` and `test_an_exception_to_a_constant_is_no_mark_even_in_the_first_batch`.

**Cost.** `fingerprints/hashing.json` has `constants`. A run that has chosen its notes already keeps them.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
