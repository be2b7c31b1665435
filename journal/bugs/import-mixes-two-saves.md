# An import mixed two saves of one folder

Severity: wrong answer. Status: fixed.

**How it showed.** A loop saved again into the folder that `--init-from` was reading. The run began with layers of steps 4 and 8, and `verify` passed. A save at any later time made the run's own command exit 2.

**Found by.** An independent tester.

**Cause.** The folder was looked at again only after the run had been registered, and then at every start.

**Fix.** A layer's part is recorded only if the folder is still as it was at the start. A run that has begun never looks at its own folder again. An optimizer that has made more updates than the given step is refused.

**Cost.** One `open` for each file and layer.

**Test.** `test_reads_count_only_if_the_folder_has_stayed_the_same` and `test_plain_sgd_is_imported_and_resumes_after_another_save` in `tests/forks/test_entries.py`
