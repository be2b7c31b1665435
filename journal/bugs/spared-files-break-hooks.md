# Sparing a hook's files made sound hooks fail

Severity: crash or hang. Status: fixed.

**How it showed.** A hook that read back what it had saved ended the start with status 1. One that renamed a temporary file left hundreds behind, and one that swapped a link left a draft, on which the run then failed.

**Found by.** An independent tester of [the fix](preflight-overwrites-snapshots.md). No release had this bug.

**Cause.** Readers in C saw the old file, and temporary files were not known to be the trial's own.

**Fix.** A layer's real first update is not turned aside, and an error in any other only ends a trial. `safetensors.torch` reads the copy. Empty and fresh files count as the trial's own, and links are renamed as usual.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A hook that saves in the first update overwrites its file, as before.
