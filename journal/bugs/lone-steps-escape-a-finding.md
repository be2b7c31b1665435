# The steps that a caught machine had computed alone were not always put in doubt

Severity: wrong answer. Status: fixed.

**How it showed.** The advised `--from-save` kept wrong weights, if the run had gone back before, or if the check failed just after a second machine had joined.

**Found by.** An independent tester of the core.

**Cause.** Going back trusted all but the last 100 steps, although nobody had checked the lone ones. And whether another machine was involved was read from the history, which lags behind.

**Fix.** Lone steps are never trusted for their age, and a finding says itself which machines differed.

**Cost.** None.

**Test.** `tests/agent/test_going_back.py::test_a_machine_that_another_contradicts_puts_its_lone_steps_in_doubt`
