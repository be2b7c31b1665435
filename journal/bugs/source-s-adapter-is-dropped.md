# A job started without the adapter in its model's folder

Severity: wrong answer. Status: fixed.

**How it showed.** `from_pretrained` gave a LoRA run's export the loss 1.3480. A job on that folder began at the untrained 4.7695.

**Found by.** An independent tester who tried other trainers' bug reports and the files that users bring.

**Cause.** `CausalLM` read only the model's own files.

**Fix.** `merging.py` has peft merge the adapter into each module as that is read. A folder with only an adapter leads to the model that it names. A head is untied if the adapter changes it or the embedding. An adapter that cannot be merged, or has a weight too many or too few, is refused. `CausalLM` also obeys `transformers_weights` and `dtype="auto"` now.

**Cost.** A stored run that began without the adapter is refused on that folder. It resumes on a copy without the adapter's files.

**Test.** `tests/integrations/test_exports.py`: `test_a_job_starts_with_the_adapter_of_its_source` and `test_an_adapter_on_a_source_with_an_adapter_is_exported_with_both`.
