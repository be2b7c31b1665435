# A cluster that was frozen for 10 s lost its unsaved steps to a starting host

Severity: lost work. Status: fixed.

**How it showed.** All hosts froze, another started and launched, and the first computed their unsaved steps again when they woke. `run` took only 3 s. A launch that was paused or had no coordinator lost them to a larger host that it could not reach for 10 s.

**Found by.** An independent review of the journal.

**Cause.** The wait was the same whether or not anything was at stake.

**Fix.** If the status shows unsaved steps, and the launch's processes are still there, a starting host waits twelve deadlines, as it does for a late mount. With the defaults that is the minute between two checkpoints, so waiting longer would cost more than the steps do. A `join` with `--from-save` does not want those steps, and waits 10 s.

No rule can save the steps of every freeze. Take two clusters that freeze in the same state, of which one wakes after a time T and the other never. Until T, a starting host gets the same answers from the store, etcd and the ports in both.
The fourth promise obliges it to go on in the second after some time, and for a greater T it has then gone on in the first too. The same holds for a cut that heals at T.
Nor can the woken hosts hand their steps in. The new launch may have other rates for them, and an earlier launch must save nothing: [an attempt at that](sleeper-takes-a-restarted-run.md) trained wrong bits.
What is lost after so long a freeze was never reported as saved, and is computed again with the same bits.

**Cost.** A restart beside a host that stays frozen takes twelve deadlines, where it took two. So does a new host's help to a launch that has lost etcd and its coordinator.

**Test.** `tests/agent/test_newcomers.py::test_a_frozen_cluster_keeps_its_unsaved_steps_while_another_host_starts`, `tests/agent/test_launch_search.py::test_a_frozen_launch_gets_twelve_deadlines_if_its_unsaved_steps_are_wanted`, `tests/agent/test_launch_search.py::test_so_does_a_paused_one_that_the_host_cannot_reach`
