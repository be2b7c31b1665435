# A rank, a folder or a random id that collate put into a batch's own dictionary was taken for other data

Severity: broken promise. Status: fixed.

**How it showed.** `collate` adds a value that differs between hosts or processes and that the model never reads, such as a rank from the environment. The run exited 2. The first version did not compare batches between hosts.

**Cause.** Outside an object, [only a process id, a host's name or a time](process-id-outside-an-object.md) was recognised.

**Fix.** The first host records each place in a batch that has one value in up to 256 micro-batches: a number, a text, a path, or a tensor or array filled with one integer. A process that meets another value there loads up to nine
micro-batches from all over the data set. If they all have one value, that is its own constant, and it hashes it as if it were the run's. Any other value [still counts](rare-label-taken-for-a-note.md), and the first host's hashes are what they were.
A constant that the model uses shows in the fingerprint of the layers' outputs, and one in an example's own dictionary in that of the examples. A short fraction such as 2.5 is never a mark.

**Test.** In `tests/agent/test_data_check.py`: `test_a_batch_may_have_any_mark_of_its_process` and `test_a_mark_may_change_while_a_process_lives`. With real processes, `tests/coordinator/test_inputs.py::test_a_batch_s_dictionary_may_have_a_random_id_of_its_process`.

**Cost.** Up to 2 s at the first start if batches have constants, and two more loads for a micro-batch with an exception to one. [Another constant can be taken for a mark](other-constant-taken-for-a-mark.md).

**What an independent audit found.** A constant that changed while a worker lived, such as a mask that turned to zeros, was adopted in silence. Now only a text may change then:
`test_a_constant_number_that_changes_while_a_process_lives_is_other_data`. And a process id or a time that only the held-out set had stopped the run at its second evaluation, or refused its resume.
The first host now looks for notes there too: `test_only_the_held_out_set_may_have_a_note`. A run that has chosen its notes already keeps them.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
