# One lost host cost a restore while the cuts changed

Severity: lost work. Status: fixed, where a holder has the memory.

**How it showed.** Seed 60500000103 of the simulation: every layer was on two hosts, one host was lost during a new layout's transfers, and the run went back to step 0.

**Found by.** An independent tester, with `make simulate`.

**Cause.** A holder that was not the chosen sender of a layer dropped it at once. The sender died before any receiver had it.

**Fix.** Every holder keeps a layer that is on its way until the new layout's first step, as the sender does. A holder whose new stage needs that memory still drops it.

**Cost.** None: the memory was spare.

**Test.** `tests/worker/test_hand_over.py::test_a_holder_with_room_keeps_what_its_replica_is_to_hand_over`.
