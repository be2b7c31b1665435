# A process id or a host's name in a batch's own dictionaries or tensors was taken for other data

Severity: broken promise. Status: fixed.

**How it showed.** `collate` puts the process id into a plain dictionary, tuple or tensor of the batch, and the model never reads it. Two stages stopped at their first step, and a second host was refused, with status 2. The first version trained such a job, although it refused to resume it. (It refused a process id in an example's own dictionary from the start.)

**Cause.** Only [the attributes of objects](process-id-in-a-batch.md) could be left out of a batch's hash.

**Fix.** The first host also looks for places in the batch that, in every sample, have the id of its process or thread, its name, or a time within the last minute: as a number, a tensor, or a word in a short text. The run records these places, warns, and leaves them out. [Other marks of a process](other-mark-of-a-process-in-a-batch.md) were added later.

**Test.** `tests/agent/test_data_check.py::test_a_batch_may_note_which_process_loaded_it`, `tests/agent/test_data_check.py::test_other_constants_in_a_dictionary_are_compared`, `tests/agent/test_data_check.py::test_a_history_that_hashed_the_name_of_the_host_still_matches_on_that_host`

**Cost.** For such a job, up to 2 s at the first start, and a warning. A constant that happens to equal the process id or the host's name is left out too.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
