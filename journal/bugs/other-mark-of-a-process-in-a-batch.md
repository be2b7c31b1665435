# A rank, a folder or a random id that collate puts into a batch's own dictionary is taken for other data

Severity: broken promise. Status: open.

**How it showed.** `collate` adds a value that differs between hosts or processes and that the model never reads, such as a rank from the environment. The run exits 2. The first version did not compare batches between hosts.

**Cause.** Outside an object, [only a process id, a host's name or a time](process-id-outside-an-object.md) is recognised.

**Fix.** None yet. Leaving out every constant entry would weaken the comparison of many ordinary jobs. It takes finding out which parts of a batch the model reads.

**Test.** `tests/agent/test_data_check.py::test_a_dictionary_in_a_batch_may_have_any_mark_of_its_process` is expected to fail.

**Cost.** Drop the value in `collate`.
