# An export missed a small edit of a constant

Severity: wrong answer. Status: fixed.

**How it showed.** The builders divided RoPE's low frequencies by 8. The run's loss was 0.204, and the export's 0.246.

**Found by.** An independent tester of jobs and exports.

**Cause.** Constants were compared by three digits of a sum, as stored hashes must be.

**Fix.** A layer is the library's only if its constants are exactly as built. One process makes both hashes, and neither is stored.

**Cost.** A builder that casts a layer to 16 bits rounds its constants, and so needs `--changed-layers`. `CausalLM(dtype=...)` does not.

**Test.** `tests/integrations/test_exports.py::test_a_change_that_an_export_cannot_hold_is_noted`
