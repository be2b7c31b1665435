# A resume changed steps that the history lacked

Severity: wrong result. Status: fixed.

**How it showed.** A run printed step 40 and was killed. A resume with another rate for that step was accepted, and printed it with another hash.
A copy of a live run, whose history ended before its checkpoint, accepted a decay that began within the saved steps, and finished with the bits of neither schedule.

**Found by.** Two independent testers, which are models. The first find had been answered only by an exception in the manual.

**Cause.** The checks took the last step of the history for the last step that was trained.

**Fix.** [Every step that may have been shown counts as trained](../steps-that-were-shown.md), and so does every saved step.

**Cost.** After a crash, a resume on other machines cannot change the next four steps, nor those of the next four seconds. The refusal names the first step that may change.

**Test.** `tests/checkpoint/test_shown_steps.py`.
