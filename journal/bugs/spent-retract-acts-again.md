# A spent --retract was obeyed again after a refused going back

Severity: lost work. Status: fixed.

**How it showed.** The flag stayed on a scheduler's line. The user later went back to the same step, and was refused. The next start of the old line discarded the sound checkpoints.

**Found by.** An independent tester of [the fix that added the flag](wrong-history-blocks-every-resume.md). No release had this bug.

**Cause.** A flag was due again if the last going back to its step had been undone, even if that was another's.

**Fix.** A retraction is never undone, so it is never due again.

**Test.** `tests/agent/test_going_back.py::test_retract_stays_spent_after_a_going_back_to_its_step_was_refused`.

**Cost.** None.
