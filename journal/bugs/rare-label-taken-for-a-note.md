# A label in an object that is nearly always the same is not compared between hosts

Severity: wrong answer. Status: open.

**How it showed.** An object in a batch has a label that is a positive integer or a text, and the same in every micro-batch sampled: 256 of them, or as few as 8 if they load slowly. A copy of the data in which some of these labels differ is accepted. So is one whose label shares a tuple with a time of the same type. A warning names the attribute at every start.

**Cause.** It cannot be told from [a rank or a host's name](process-id-in-a-batch.md), which must not count.

**Fix.** None yet. It takes finding out which parts of a batch the model reads, or hashing the exceptions to each process's own constant.

**Test.** `tests/agent/test_data_check.py::test_an_edit_of_a_label_that_looks_like_a_note_is_refused` is expected to fail.

**Cost.** If the warning names data, keep it in a tensor.
