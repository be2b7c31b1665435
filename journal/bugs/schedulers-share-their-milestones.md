# The layers' schedulers took milestones out of one list

Severity: wrong answer. Status: fixed.

**How it showed.** A scheduler deletes each milestone from the list that it was given. From step 270 on only the first layer of each process dropped its rate, so the bits depended on the layout.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Each layer has a scheduler, and all had the same list. A second scheduler was compared with the first for 256 steps.

**Fix.** A scheduler that takes an item out of a container in one of its attributes goes on with a copy, and the container is filled again. Any other change to something shared is refused: the table of rates is computed with a second scheduler beside the first. [A limit remains.](scheduler-beyond-its-trials.md)
A checkpoint of an earlier version is refused if such a scheduler, run again, gives other rates than were saved.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** The table takes up to twice as long for each step, if the scheduler runs the job's code.
