# After a crash during an outage of the store, other machines cannot know the steps that were shown

Severity: wrong result. Status: a limit.

**How it would show.** The store is away, the run shows further steps, and all hosts die. A machine that has no note of those steps, since it is new or died first, then resumes the run with other rates for them.

**Found by.** The design of [the fix for all other crashes](../steps-that-were-shown.md).

**Cause.** That machine finds just what it would find if the hosts had died as the outage began. To refuse there would forbid every change after any crash.

**What is safe.** The result has the bits of the new job from its start. Only lines that were shown before the crash no longer hold. A host that saw them refuses the change, if it makes the launch.

**Test.** `tests/checkpoint/test_shown_steps.py::test_the_status_bounds_the_shown_steps_unless_a_note_knows_better` has the case with a note.
