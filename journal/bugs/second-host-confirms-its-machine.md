# A second host on a side's machine confirms its wrong update, if the first still runs

Severity: wrong answer. Status: fixed.

**How it showed.** Two machines tie, and the sound one dies. Another `join` on the faulty one trains alone, repeats the wrong update, and finishes.

**Found by.** An independent tester of the core.

**Cause.** A machine with two live hosts was counted by host, unless a host that had made a claim there had ended.

**Fix.** In a dispute between machines, a machine is always one party. A host that comes later needs a replica before the disputed step, as the side does.

**Test.** `tests/simulation/test_parties.py::test_a_second_host_beside_a_side_does_not_confirm_it`.

**Cost.** Such a tie takes another machine to break.
