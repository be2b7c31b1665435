# A repaired group stays on one machine while a learner builds

Severity: wrong answer. Status: fixed.

**How it showed.** Two machines had three workers each, in two stages. A kill and its repair left one stage on one machine. The restarted worker built its layer for 20 steps, and no layout came until then.
That machine made a wrong update meanwhile, and the run finished with wrong bits.

**Found by.** An independent tester of the core.

**Cause.** The plan counted on the newcomer to [mix the group](group-on-one-host-shares-a-mistake.md), and a quiesce for a better layout waits for learners.

**Fix.** After a repair, the balancer also plans for the members alone. If that mixes a group, a quiesce follows the step, whatever learners there are. The new layout is no repair, so this happens once.

**Test.** `tests/simulation/test_disputes.py::test_a_repaired_group_is_mixed_again_although_a_learner_is_building`.

**Cost.** One more layout after such a repair, in which two workers swap stages. Learners start again.
