# A host that joined a live run with --from-save reported a going back that never happened

Severity: broken promise. Status: fixed.

**How it showed.** Its `started` event had `from_save` and the old step, and it trained on from the live state.

**Cause.** Only a host that won the first election obeyed the flag, but all reported it.

**Fix.** The host itself goes back before it reports `started`, and the live hosts follow. With a spent flag it reports the newest checkpoint, and
warns.

**Test.** `tests/agent/test_going_back.py::test_a_frozen_host_rejoins_without_its_state_and_the_same_line_then_resumes`

**Cost.** The live hosts restart.
