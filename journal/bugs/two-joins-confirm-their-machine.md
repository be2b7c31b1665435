# Two new hosts on a side's machine confirm its wrong update

Severity: wrong answer. Status: fixed.

**How it showed.** Two machines tie, and the run is stopped. The faulty one resumes with two `join`s, and finishes with wrong bits.

**Found by.** An independent tester of this fix: [a tie outlasts a stop](stop-forgets-an-open-tie.md).

**Cause.** A machine with two live hosts was counted by host, so the claim of its dead host was one more party.

**Fix.** A machine is one party once a host that made a claim there has ended. Two of its hosts that agree do not settle the dispute either.

**Test.** `tests/simulation/test_disputes.py::test_two_joins_do_not_confirm_an_earlier_claim_of_their_machine`.

**Cost.** Such a tie takes another machine to break.
