# A restarted side of a tie computes the steps before it alone

Severity: wrong answer. Status: fixed.

**How it showed.** Two machines tie at step 30. The faulty one resumes alone, gets the optimizer's state wrong in step 29, and saves that.

**Found by.** An independent tester of this fix: [a tie outlasts a stop](stop-forgets-an-open-tie.md).

**Cause.** The need for a replica went by slot, and a restarted host has new slots.

**Fix.** Once a side's host has ended, each worker on its machine needs a replica on another.

**Test.** `tests/simulation/test_disputes.py::test_a_restarted_side_computes_no_step_alone`.

**Cost.** A resume on one side pauses at once, and not only at the disputed step.
