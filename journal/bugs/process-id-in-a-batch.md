# An object in a batch that notes its process was taken for other data

Severity: broken promise. Status: fixed.

**How it showed.** An object in a batch has an attribute that is constant in one process and differs in the next, such as a process id or a host's name. A second host or a resume was refused, and two stages stopped at their first step, all with status 2. Before objects were hashed, such a job trained.

**Cause.** The hash covered all that `pickle` would store of an object. The trial that finds varying bytes runs in one process.

**Fix.** The first host looks for attributes that do not depend on the example: a number or text that is the same in up to 256 micro-batches from all over the data set, or that changes when a micro-batch is loaded again. The run records their names, warns, and leaves their values out of the hash. Tensors and arrays always count, so [data within objects](data-within-objects-not-compared.md) is still compared. A constant that the model uses shows in the fingerprint of the layers' outputs. A constant 0, small negative number, short fraction such as 0.5, empty text or truth value counts too, since it is more likely a label with rare exceptions.

**Test.** `tests/agent/test_data_check.py::test_the_data_beside_a_note_is_still_compared`, `tests/agent/test_data_check.py::test_a_label_is_not_taken_for_a_note`, `tests/coordinator/test_inputs.py::test_a_job_whose_batches_note_their_process_trains_in_stages_and_resumes`

**Cost.** About 2 s at a run's first start, and a warning, if objects have constant attributes. Constants are [no longer left out](rare-label-taken-for-a-note.md), so their rare exceptions count. A note still has to be left out of `__getstate__` if it mixes the host with the example.

**What an independent audit found.** A weight of 0.5 or a label of -100 with rare exceptions was taken for a note, and an edit of it went unnoticed. Both count now: see the cases `weight` and `ignored` of `test_a_label_is_not_taken_for_a_note`.

**Since then.** [Pinned data](../pinned-data.md) has replaced the mechanism, and its tests in `tests/data/` those of the tests above that no longer exist.
