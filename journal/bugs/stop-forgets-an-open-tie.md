# A stop forgets an open tie, and one side then computes the disputed update alone

Severity: wrong answer. Status: fixed.

**How it showed.** Two machines tie, and the run is stopped before it is back at that step. The faulty one resumes first, and finishes alone with wrong bits.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** Only workers kept copies of the claims.

**Fix.** The claims of a tie between machines go into the history, and again after each checkpoint, since a resume reads only from there on. A new coordinator takes them up.
They end when their step is reported, or when `--from-save` takes the run back. [A failure does not end them](failure-forgets-an-open-tie.md).

**Test.** `tests/simulation/test_disputes.py::test_a_tie_outlasts_all_hosts`.

**Cost.** A `warning` in the history can have `claims`. A resume on one side alone pauses, even on the sound side.
