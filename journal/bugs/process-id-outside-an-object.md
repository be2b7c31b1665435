# A process id or a host's name in a batch's own dictionaries or tensors is taken for other data

Severity: broken promise. Status: open.

**How it showed.** `collate` puts the process id into a plain dictionary, tuple or tensor of the batch, and the model never reads it. Two stages stop at their first step, and a second host is refused, with status 2. The first version trained such a job, although it refused to resume it.

**Cause.** Only [the attributes of objects](process-id-in-a-batch.md) can be left out of a batch's hash. `default_collate` turns a number into a tensor, and tensors always count.

**Fix.** None yet. Leaving out constant entries of dictionaries too would weaken the comparison of many ordinary jobs, and miss the tensors. It takes finding out which parts of a batch the model reads.

**Test.** `tests/agent/test_data_check.py::test_a_dictionary_in_a_batch_may_note_which_process_loaded_it` is expected to fail.

**Cost.** Drop the value in `collate`, or keep it in a dataclass.
