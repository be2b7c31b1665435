# A fault while a skipped step is confirmed can end the run

Severity: crash or hang. Status: open.

**How it showed.** With `on_nonfinite="skip"`, two machines in two stages met a step that really was not finite. They swapped places to confirm that, and a worker
was killed meanwhile. After a pause, the first machine computed the loss again, and the run ended with status 1. No bit was wrong, and the step before was saved.

**Found by.** An independent tester, once, in a storm of faults.

**Cause.** Not confirmed. `_with_a_second_opinion` probably takes a worker that holds none of its stage's layers for one that has moved already. That is also true of one that moves back.

**Test.** None yet.
