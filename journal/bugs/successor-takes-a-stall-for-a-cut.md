# A successor took a stall that had just ended for a cut, and evicted the healthy peer

Severity: broken promise. Status: fixed.

**How it showed.** A worker was frozen for 4.7 s, and the coordinator died 0.2 s after it woke. The successor at once evicted that worker's peer, which no fault had touched, as cut off from it.

**Found by.** The simulation, with seeds 10000000354, 8000000362 and 31000000089.

**Cause.** The peer had not heard the worker again yet, and reported a silence of 5 s. A cut counts only from when both ends are in touch with a coordinator, but the successor did not know that one had been away.
In the last seed that worker had been frozen together with the coordinator, which thus saw no gap either.

**Fix.** The roster says when a worker came back, for as long as one of its links has been silent since before (`Membership.back_since`). And a link that has been silent for over a deadline when a successor first hears of it gets 0.2 deadlines more.

**Test.** `tests/simulation/test_failovers.py::test_a_successor_does_not_take_a_stall_that_has_just_ended_for_a_cut`. The last seed has no script, and is in the `deep-two-way` sample of `tests/simulation/test_simulation.py`.

**Cost.** One more field in the roster, which is nearly always empty. A real cut whose eviction is late already is ended up to 0.2 deadlines later.
