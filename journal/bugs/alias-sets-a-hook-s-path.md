# A writer of the store could choose the file that an optimizer's hook writes to

Severity: security. Status: fixed.

**How it showed.** The writer added a dictionary with a path as its key to a checkpoint's notes, and an alias from the hook's `path` to that key. The resume appended the writer's text to that file.

**Found by.** An independent tester of this fix.

**Cause.** The check for paths ran before the aliases were restored and the containers rebuilt, and it does not look at keys.

**Fix.** An alias of a plain value is ignored, and rebuilt values are checked too. Objects that all layers share are never restored. If a hook's attribute began as an absolute path or a `Path`, no string is saved or restored there. Other strings remain the writer's to choose, as SECURITY.md says.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_forged_checkpoint_gives_an_optimizer_nothing_that_its_code_does_not_name`

**Cost.** None.
