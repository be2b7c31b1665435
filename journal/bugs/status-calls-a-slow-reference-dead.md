# `status` called a `reference` with long steps dead

Severity: wrong answer. Status: fixed.

**How it showed.** A `reference` whose steps took 12 s "was killed", while it trained.

**Found by.** An independent tester of the operator's tools.

**Cause.** Its only sign of life was the history, which grows once a step.

**Fix.** `reference` signals each second, as a host without a coordinator does. Probing its lock was rejected: that works only on one machine, and could turn a starting run away.

**Cost.** A small write each second.

**Test.** `tests/observe/test_verdicts.py::test_a_reference_is_live_however_long_its_step_takes`
