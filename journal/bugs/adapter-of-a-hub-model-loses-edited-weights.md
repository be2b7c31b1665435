# An adapter's export named a model of the hub that lacked the job's edits

Severity: wrong answer. Status: fixed.

**How it showed.** A builder set some frozen embeddings. The export had only the adapter, and `from_pretrained` gave another loss.

**Found by.** An independent tester of jobs and exports.

**Cause.** The frozen weights were compared only with a folder's, since a commit on the hub cannot change.

**Fix.** They are compared in both cases, and the export has the whole model if they differ.

**Cost.** Such an export reads its base, and downloads it if it is not in the cache. Without the hub, it then has the whole model.

**Test.** `tests/integrations/test_exports.py::test_an_adapter_names_a_model_of_the_hub_only_if_that_has_its_frozen_weights`
