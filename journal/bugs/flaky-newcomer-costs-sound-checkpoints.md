# A flaky newcomer put all of a sound machine's lone steps in doubt

Severity: lost work. Status: fixed.

**How it showed.** The newcomer differed from its own checker. The advice was `--from-save 0`, which deleted every checkpoint, also those kept for good.

**Found by.** An independent tester of the core.

**Cause.** A finding without a culprit named no machine, so every lone machine was suspected.

**Fix.** A finding lists the machines whose results differed, and only those are suspected.

**Cost.** None.

**Test.** `tests/agent/test_going_back.py::test_a_newcomer_that_contradicts_itself_puts_no_other_machine_s_lone_steps_in_doubt`
