# A faulty host that is restarted during a tie confirms its own wrong update

Severity: wrong answer. Status: fixed.

**How it showed.** Two machines tie. The faulty one's `join` is started again, and they tie once more. The run declares the faulty one right, and finishes with wrong bits.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** A restarted host has a new random name, so its old and its new claim counted as two hosts against one.

**Fix.** In a dispute between machines, a host goes by its machine's name. Hosts that run on one machine at the same time still count separately. [A tie within one machine](restart-in-a-tie-on-one-machine.md) has a rule of its own.

**Test.** `tests/simulation/test_disputes.py::test_a_restarted_host_does_not_confirm_its_own_claim`.

**Cost.** A restart no longer breaks a lasting tie between two machines. That takes a third.
