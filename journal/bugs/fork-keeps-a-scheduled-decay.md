# A fork kept the weight decay and the momentum that its parent's scheduler had set

Severity: wrong answer. Status: fixed.

**How it showed.** A fork without its parent's schedule of `weight_decay` trained with the parent's last value. Another `base_momentum` for OneCycleLR was ignored.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Only the rate and the momentum counted as scheduled, so another saved value passed for the optimizer's state. OneCycleLR keeps its bounds in the groups, where no comparison of schedulers saw them.

**Fix.** A stock optimizer takes all settings from the replay of the fork's schedule. Under another schedule, the job's own does so for each argument of its constructor that none of its code assigns. Other bounds count as another schedule of the momentum.

**Cost.** None.

**Test.** `tests/forks/test_schedules.py::test_a_fork_drops_the_other_settings_of_its_parent_s_schedule`
