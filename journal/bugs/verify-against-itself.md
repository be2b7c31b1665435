# `verify DIR --against DIR` called a run exact

Severity: wrong answer. Status: fixed.

**How it showed.** Both arguments named one directory, through a link. A copy did the same.

**Cause.** Any step that both histories had counted as compared.

**Fix.** A step counts only if the other run reported it at another time, and so computed it for itself. A copy that has trained on is still compared
in its later steps.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`, in `a_copy_is_no_comparison`.

**Cost.** None.
