# A writer of the store could choose the file that an optimizer's hook writes to

Severity: security. Status: fixed.

**How it showed.** The writer added a dictionary with a path as its key to a checkpoint's notes, and an alias from the hook's `path` to that key. The resume appended the writer's text to that file.

**Found by.** An independent tester of this fix.

**Cause.** The check for paths ran before the aliases were restored and the containers rebuilt, and it does not look at keys.

**Fix.** An alias of a plain value is ignored, and rebuilt values are checked too. Objects that all layers share are never restored. If a hook's attribute began as an absolute path or a `Path`, no string is saved or restored there. Other strings remain the writer's to choose, as SECURITY.md says.

**Test.** `tests/checkpoint/test_held_state.py::test_an_alias_cannot_make_a_key_into_a_path`, `tests/checkpoint/test_held_state.py::test_a_writer_of_the_store_cannot_give_a_hook_a_path`

**Cost.** None.
