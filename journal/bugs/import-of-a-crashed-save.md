# An import takes a folder whose save crashed between two ranks

Severity: wrong answer. Status: fixed.

**How it showed.** A plain loop saves over its own distributed checkpoint, and dies when only some ranks have written. `--init-from` takes the mix of two steps, as `dcp.load` does.

**Found by.** Reading, by a model.

**Cause.** The folder has no checksum. [The import](import-mixes-two-saves.md) notices a change while it reads, and an optimizer whose counts differ, and nothing else.

**Fix.** A folder is refused if only some of its data files are newer than `.metadata`, and one of those was written over in place, or is newer by more than a copy could take. `touch` on `.metadata` is the way on.
To refuse every newer file would have refused most copies, since `cp -r` keeps no times and takes the files in any order. A file's time of birth tells the two apart, where the file system records it.

**What remains.** A copy of such a folder that has lost its times. Nothing else in the folder tells: PyTorch's archives have no times, and their ids follow from their contents.
If all ranks wrote and only the metadata is old, the folder holds one whole step, which is the user's to name.

**Test.** `test_a_save_that_has_crashed_over_an_earlier_one_is_refused` and `test_a_whole_save_may_be_copied_in_any_order` in `tests/forks/test_entries.py`
