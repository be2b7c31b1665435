# Many later faults make the run forget a tie, and the faulty machine then finishes alone

Severity: wrong answer. Status: fixed.

**How it showed.** After a tie, a supervisor starts the faulty machine again and again. Each start adds a claim for each of its 16 workers, and the 16th finishes with wrong bits.

**Found by.** An independent tester of the core.

**Cause.** The record of blame kept the latest 256 faults, and the workers' copies 64. Any kind of fault could push an open claim out.

**Fix.** Up to half of the room goes to the claims of open disputes: first each machine's oldest claim of each value, then the repeats. A lone side also [pauses now](last-side-with-two-workers-ends-the-run.md), so no supervisor restarts it.

**Test.** `tests/coordinator/test_blame.py::test_no_number_of_later_faults_pushes_a_side_of_an_open_tie_out_of_the_record`.

**Cost.** Fewer other faults are remembered during a large tie.
