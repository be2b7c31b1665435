# A host whose copy of the data differed in one example changed the bits in silence

Severity: wrong answer. Status: fixed.

**How it showed.** The host joined, the other one left, and the run finished with another hash than the reference's.

**Cause.** Hosts compared a sample of 512 examples.

**Fix.** If the first epoch's batches load within 5 s, the first host records their hashes, and every later host must match them all. Whatever the size, each micro-batch is loaded on two hosts, and their hashes are compared before the step is applied. A host that could not compare all its data warns. That leaves a large data set on a host that trains alone, or on two with the same wrong copy: only loading all of it on every host could close that.

**Test.** `tests/data/test_start.py::test_one_other_example_is_refused_before_the_run_has_used_it`, `tests/coordinator/test_inputs.py::test_a_host_whose_data_goes_stale_stops_the_run`, `tests/coordinator/test_inputs.py::test_every_micro_batch_is_loaded_on_two_hosts`

**Cost.** Up to 5 s at each start, and one more load of a micro-batch whose two ends are on one host. Examples that the run has not used can be changed freely only after the job has failed; otherwise it takes deleting a file.

**What an independent audit found.** Three faults, each with a test in `tests/agent/test_data_check.py`. What is left has [its own entry](large-data-set-on-a-host-alone.md).

- After any failure of the job, a host with any other copy replaced the record, and a host with the old copy put it back. Now a copy counts as mended only if the batch of the step that failed is another, or did not load before, and only one copy per failure.
- One bad read on the first host became the record, and every sound host was refused. The first host now loads each batch twice, and records it only if both agree.
- The time limits counted waits for a core, so a busy host checked less than an idle one, and warned. They no longer do.
