# A stop in a stalled update saves nothing if two machines of a stage are lost too

Severity: lost work. Status: open. It is what remains of [a regression](lost-share-in-a-stalled-update.md) since bbf2f81a, which needed only one surviving holder of each stage.

**How it showed.** The update of three replicas never ended, two of them were killed, and the stop that followed saved no step.

**Found by.** The author of the last fix.

**Cause.** Each layer state is copied by [two holders](../earlier-state.md#two-copies). So all of this must come together:

- Every stage has three or more machines, no rack has all of a stage's machines but one, the update runs none of the job's code, and the last update was quick. Otherwise all holders copy everything.
- An update stalls until the stop's timeout, so that some stage has no two machines that finish it.
- Two machines that share a layer state are dead or frozen, or cannot reach the store. They may be in one rack.

**Fix.** None. Only a whole copy on every holder outlasts the loss of all others. That is a change of one line in `share_of`, and the entry says what it would cost.

**Cost.** The steps since the last checkpoint are computed again.

**Test.** `tests/simulation/test_single_losses.py::test_a_stop_in_a_stalled_update_saves_although_two_holders_are_lost` is expected to fail.
