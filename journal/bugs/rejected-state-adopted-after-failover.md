# A state that the replicas' hashes had rejected was adopted by the next coordinator

Severity: wrong answer. Status: fixed.

**How it showed.** One of two replicas made a wrong update, and missed the command to drop it. The other obeyed, and the coordinator died. The run finished with wrong bits, and `verify` passed.

**Cause.** Only the coordinator's memory said whose state was wrong. Its successor took one holder for a majority. `verify` ignored a corrupt worker's last hashes, even if later steps started from them.

**Fix.** A quiesce names the rejected workers with the generation, and workers give that to a successor. The successor also reads the history's evictions, and waits for that if one replica of a stage is left.
`verify` fails a state for which only a rejected update vouches. If the coordinator and every worker that it told die while the store is away, no record is left. That is the same as their dying just before the comparison.

**Test.** `tests/simulation/test_simulation.py::test_no_finding_of_corruption_is_forgotten`, `tests/simulation/test_simulation.py::test_forgetting_a_finding_is_caught`, `tests/observe/test_verify.py::test_a_state_for_which_only_a_rejected_update_vouches_fails`

**Cost.** With one unconfirmed replica left and the store away, the run waits for the store.

**Found by an independent audit.** If the store was away for more than that deadline, the successor trained on, and ignored the tie when it read it at last. The run finished with wrong bits.
The first fix stopped the run then. Now the successor [does not train on](tie-dies-with-all-who-knew.md) from such a state (`tests/simulation/test_ties.py`).

That stop also hit a sound run: the successor took a tie that it had found itself, later in the same outage, for one that it had missed. Only earlier coordinators' ties count now
(`tests/simulation/test_ties.py::test_a_tie_that_the_successor_itself_found_puts_nothing_in_doubt`).

**A second audit** found two more ways to wrong bits with exit 0. A rejection took its generation from the layout before it, and that was read only if it lay in the history's tail. So in any layout
older than a segment, the history's rejections were ignored. The reader now goes back to that layout (`tests/simulation/test_ties.py::test_a_tie_is_read_although_its_layout_began_long_before_the_checkpoint`).
And only the successor knew that it had gone on without the history, so a second failover forgot it. The worker itself now remembers that its state is unconfirmed.
