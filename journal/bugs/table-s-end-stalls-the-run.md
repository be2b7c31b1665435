# The run waited at the end of its table of rates

Severity: crash or hang. Status: fixed.

**How it showed.** With a slow `LambdaLR`, the table's last step took 11 s. The wait grew with the table, and every job with a scheduler had it at its last step.

**Found by.** An independent tester of [the fix for rates beyond the table](rates-beyond-the-table.md), which caused it.

**Cause.** In that step's vote, each worker stepped a miniature of its scheduler through all earlier steps.

**Fix.** The miniature makes 8 steps in each step of the table's last eighth, and so arrives in time. If the table covers the whole job, there is no miniature.

**Test.** `tests/agent/test_data_check.py::test_no_step_waits_for_the_scheduler_where_the_table_ends`

**Cost.** The same calls of the scheduler, spread out. The last step of a job no longer has `"rates_from": "votes"`.
