# An import takes a copy of a crashed save, if the copy has lost its times

Severity: wrong answer. Status: open.

**How it showed.** A save crashed while it wrote over an earlier one, and the folder was then copied with `cp -r`. `--init-from` takes the mix of two steps, as `dcp.load` does, unless the optimizer's counts differ.

**Found by.** The author of [the check of the times](import-of-a-crashed-save.md).

**Cause.** Only the times told the two saves apart. The folder has no checksum, and no file says which save wrote it.

**Fix.** None yet, and we know of nothing left to try.

**Test.** `tests/forks/test_entries.py::test_a_crashed_save_is_refused_although_its_copy_has_new_times` is expected to fail.
