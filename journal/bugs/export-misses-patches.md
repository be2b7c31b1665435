# An export missed patches of transformers, and blocks in another order

Severity: wrong answer. Status: fixed.

**How it showed.** A job replaced `rotate_half`, the registered attention or the mask. Its export had the loss 1.19 instead of 0.02. With two blocks swapped, or edited base weights, an adapter's export was wrong too.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Only the globals that a child module's `forward` names were searched for the job's code, and a layer did not know its place.

**Fix.** `patches.py` follows names through all of the model's code. A layer counts as the library's only at its own index. Edited base weights are found by the export's comparison of the base's folder with the checkpoint.

**Cost.** Under half a second for the first layer that a process builds.

**Test.** `tests/integrations/test_exports.py::test_a_change_that_an_export_cannot_hold_is_noted`
