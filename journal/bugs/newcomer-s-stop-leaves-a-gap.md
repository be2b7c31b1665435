# A newcomer's emergency checkpoint could leave a gap in the history

Severity: broken promise. Status: fixed.

**How it showed.** After a long outage of the store, a newcomer had loaded the state but not yet [the older steps](../bounded-history.md). The coordinator was lost, and the newcomer was stopped. It saved step 16, and the history lacked steps 2 to 13, which a live worker knew.

**Found by.** An independent reader. The simulation then showed it.

**Cause.** Whoever commits an emergency checkpoint records the earlier steps from its own memory, and nothing checked that it had them all.

**Fix.** A worker with a gap writes its share, and leaves the commit to the others for a fifth of `--stop-timeout`. Then it commits anyway, since the state is worth more than the record.

**Cost.** If all who knew those steps are lost, the stop takes 12 s longer, and the gap stays.

**Test.** `tests/simulation/test_long_outages.py::test_a_newcomer_that_lacks_old_steps_commits_a_stop_only_if_nobody_else_does`
