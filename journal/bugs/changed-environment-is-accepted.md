# A resume accepted another variable of the environment, or another teacher, that acts after step 1

Severity: wrong answer. Status: fixed.

**How it showed.** A layer clipped rare outliers at `$INPUT_CAP`, and a loss held a teacher from a safetensors file, whose weight warmed up from 0. After either had changed, the resume exited 0 with other bits.

**Found by.** An independent tester of jobs and recipes.

**Cause.** Only the trial of step 1 could notice them. No variable was pinned, Python does not see a library open a file in C, and nothing hashed the tensors that a loss holds.

**Fix.** The run [pins the variables, the files of its passes, and the constant tensors](../edited-resumes.md#variables-files-and-constants).

**Test.** `tests/preflight/test_pinned_inputs.py`

**Cost.** A start hashes the tensors that the layers and the loss hold beside their saved state. Hosts must agree on a variable that a pass reads, even if it only switches a log.
