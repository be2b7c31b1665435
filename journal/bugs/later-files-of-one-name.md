# More steps were refused if each step read a file of the same name

Severity: broken promise. Status: fixed.

**How it showed.** Every fifth step read `step_N/teacher.pt`. Raising `steps` from 5 to 15 exited 2, although no file had changed.

**Found by.** An independent tester of the fix for [files of later passes](file-of-a-later-pass-is-not-pinned.md).

**Cause.** Other `steps` lead to other trials, whose files were paired by their base names.

**Fix.** Files are paired by their step and by their whole path. Each power of two is tried too, so that a resume which moves both the folder and `steps` still has trials in common with the run.

**Cost.** Up to twice as many of these trials. If both move, a file that no common trial reads is not compared.

**Test.** `tests/preflight/test_pinned_inputs.py::test_files_of_one_name_in_the_folders_of_different_steps_are_not_compared`
