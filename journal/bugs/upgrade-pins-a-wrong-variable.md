# A wrong variable at the upgrade locked out the right job

Severity: broken promise. Status: fixed.

**How it showed.** The first resume of a run of 0.3.0 lacked a variable, and was refused at a recomputed step. The right command was then refused for good.

**Found by.** An independent tester of the operator's tools.

**Cause.** The pin that added the variables counted as proven at once.

**Fix.** Like an older run's first pin, it is void if a recorded step differs. The last proven pin then counts again.

**Cost.** None.

**Test.** `tests/checkpoint/test_older_arguments.py::test_a_wrong_variable_at_an_upgrade_leaves_the_earlier_pin`
