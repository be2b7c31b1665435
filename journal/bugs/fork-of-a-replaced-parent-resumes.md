# A fork resumed although another run had replaced its parent

Severity: wrong answer. Status: fixed.

**How it showed.** The parent was deleted, and trained anew at its path. The fork's command went on with the old parent's weights.

**Found by.** An independent tester of the operator's tools.

**Cause.** The run that `--init-from` names was looked up only if its path differed from the recorded one.

**Fix.** It is always looked up. A parent that is gone still refuses nothing.

**Cost.** One read of the parent's store at each start with the flag.

**Test.** `tests/observe/test_verdicts.py::test_a_fork_is_refused_if_another_run_has_replaced_its_parent`
