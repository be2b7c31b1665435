# Two lost machines in an update cost the unsaved steps, although a holder was left

Severity: lost work. Status: fixed. It was what remained of [a regression](lost-share-in-a-stalled-update.md) since bbf2f81a.

**How it showed.** The update of three replicas never ended, two of them were killed, and the stop that followed saved no step. Without any stall, two of three that were killed in an update took the run back to its checkpoint.

**Found by.** The author of the last fix, and the second case by an independent tester of the core.

**Cause.** Each layer state was copied by only two holders. The survivor could neither have its update confirmed nor undo it.

**Fix.** [Every holder copies all of its state](../earlier-state.md#whole-copies-again), in idle time.

**Cost.** That entry has it. `TMPDIR` should have room for three times a worker's stage. With room for twice, the copy is made after the decision, while the step waits.

**Test.** `tests/simulation/test_single_losses.py::test_a_stop_in_a_stalled_update_saves_although_two_holders_are_lost` and `test_all_but_one_of_a_stage_s_machines_are_lost_in_an_update`.
