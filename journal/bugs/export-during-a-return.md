# `export` called a sound checkpoint damaged, if a return to it had been cut short

Severity: broken promise. Status: fixed.

**How it showed.** A host was killed just after `--from-save` had named a checkpoint that was set aside. `export` exited 1, and said that its manifest was missing.

**Found by.** An independent tester of the operator's tools.

**Cause.** The next host puts the manifest back, and `export` writes nothing to the store.

**Fix.** It reads the copy that was set aside. A second tester found that damage in it must then still be reported as such.

**Test.** `tests/checkpoint/test_edited_resume.py::test_a_run_that_was_killed_as_it_returned_to_a_checkpoint_can_be_exported`.

**Cost.** None. Until a host starts, `status` and `verify` see only the older checkpoints.
