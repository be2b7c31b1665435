# An object in a batch that notes its process is taken for other data

Severity: broken promise. Status: open.

**How it showed.** An object in a batch has an attribute that is constant in one process and differs in the next, such as a process id or a host's name. A second host or a resume is refused, and two stages stop at their first step, all with status 2. Before objects were hashed, such a job trained.

**Cause.** The hash covers all that `pickle` would store of an object. The trial that finds varying bytes runs in one process.

**Fix.** None yet. A trial in a second process would find a process id, but not a host's name, which cannot be told from a host's own copy of the data. Leaving objects out again would bring back [a wrong answer](data-within-objects-not-compared.md), which is worse.

**Test.** `tests/agent/test_data_check.py::test_an_object_in_a_batch_may_note_which_process_loaded_it` is expected to fail.

**Cost.** Leave the attribute out of the object's `__getstate__`.
