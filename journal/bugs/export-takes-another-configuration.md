# `export --huggingface` took another model's configuration

Severity: wrong answer. Status: fixed.

**How it showed.** A job raised `rope_theta` in a folder's configuration. The export was given that folder and exited 0. It had loss 3.08 where the run had 2.85.

**Cause.** The run did not record its configuration, and the export compared only the weights' names and shapes.

**Fix.** A host that has passed the check of the run's bits writes `library/model.record` once, with the configuration and the tokenizer's files. The export uses that.
A configuration that is given must equal it. A run without a record is refused until its command is repeated, which checks the job and writes the record.

**Test.** `tests/integrations/test_huggingface.py::test_a_run_equals_the_reference_and_its_export_is_whole`

**Cost.** The record takes about 1 MB for SmolLM2, and each start lists one more folder.
