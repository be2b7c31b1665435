# A fork ignored a setting that lives only in a buffer

Severity: wrong answer. Status: fixed.

**How it showed.** A fork with another base for RoPE, and without `--changed-layers`, had the bits of the old base.

**Found by.** An independent tester of ordinary jobs.

**Cause.** A layer's definition left out its persistent buffers, which the checkpoint then replaced.

**Fix.** The definition has a rounded sum of each buffer as built. A fork with the same seed and another sum is refused, unless `--changed-layers` accepts the saved buffer. Another seed may draw other buffers, so then they are not compared.

**Cost.** None. An earlier parent gets those sums at its next start.

**Test.** `tests/preflight/test_builders.py::test_a_fork_does_not_drop_a_setting_that_lives_in_a_buffer_in_silence`
