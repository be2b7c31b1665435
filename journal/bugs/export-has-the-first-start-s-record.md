# An export named a base that had moved, or had the tokenizer of a start that never trained

Severity: wrong answer. Status: fixed.

**How it showed.** A LoRA run was resumed with its base at a new path. Its export named the old one, where another model lay, and had the loss 4.4873 instead of 1.3480. A corrected chat template was not exported.

**Found by.** Independent testers of users' files and of earlier leads.

**Cause.** The run kept its first record of the model for good, and the export trusted the path in it.

**Fix.** Each start that passes its checks writes the record. Once the run has a checkpoint, a host with only some of the same files removes none. The export compares the base's folder with the checkpoint's hashes, and writes the whole model if it differs or is gone.

**Cost.** An adapter's export reads its base once. On a machine without the base, it is as large as the model.

**Test.** `tests/integrations/test_exports.py`: `test_an_adapter_names_only_the_model_that_it_was_trained_on`, and the test of one tokenizer.
