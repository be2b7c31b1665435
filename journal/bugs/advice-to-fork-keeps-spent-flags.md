# The advice to fork a fork skipped examples a second time

Severity: broken promise. Status: fixed.

**How it showed.** A refused resume said to "run this command with a new --dir and `--init-from DIR`". With the fork's `--skip-examples 100` still on the line, that skipped 100 more.

**Found by.** An independent tester of the operator's tools.

**Cause.** The advice did not look at the line's flags.

**Fix.** It names `--skip-examples` and `--weights-only` as flags to drop.

**Cost.** None.

**Test.** `tests/forks/test_recipes.py::test_the_advice_to_fork_a_fork_names_the_flag_to_drop`
