# A job whose `collate` padded in `torch.empty` could never be resumed

Severity: lost work. Status: fixed.

**How it showed.** The unchanged job was refused with "the data set differs", and nothing overrode that.

**Cause.** The batch's hash covered the uninitialised bytes.

**Fix.** The first host loads up to 32 micro-batches twice, while new memory is filled with two different patterns. If they differ, the run hashes the examples instead, and warns. Before any refusal, the batch is loaded twice in the same way, and left out with a warning if it varies.

**Test.** `tests/data/test_start.py::test_uninitialised_padding_is_no_edit_but_an_edit_is_still_found`, `tests/coordinator/test_inputs.py::test_a_job_that_pads_in_uninitialised_memory_trains_in_stages_and_resumes`

**Cost.** Up to 0.25 s at a run's first start.

**What an independent audit found.** Padding that first appeared after those 32 micro-batches stopped a sound run with two stages. Now, once two loads have differed, workers zero new memory while they load, so the second attempt agrees. The hash still covers every byte that is trained on. That costs one repeated step, and about 1 ms a load from then on. Test: `tests/coordinator/test_inputs.py::test_padding_that_appears_only_after_the_start_stops_no_run`.
