# An export missed a patch of transformers that used none of the job's code

Severity: wrong answer. Status: fixed.

**How it showed.** A package replaced `rotate_half`, or the job put `nn.ReLU` into `ACT2FN`. The run's loss was 0.17, and the export's 5.71.

**Found by.** An independent tester of jobs and exports.

**Cause.** Only the job's own code counted as a patch.

**Fix.** Code also counts if transformers neither requires nor imports its package, or if the model's file never mentions its name. So does a changed table of activations. None of 199 unpatched types of model counts as patched.

**Cost.** A patch that changes nothing needs `--changed-layers`.

**Test.** `tests/integrations/test_exports.py::test_a_change_that_an_export_cannot_hold_is_noted`
