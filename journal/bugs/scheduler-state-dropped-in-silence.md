# A restore lost a scheduler's attributes that could not be flattened

Severity: wrong answer. Status: fixed.

**How it showed.** A scheduler took its milestones from a `deque`, the first at step 270. After a resume from step 290 it missed the second.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A deque, a set, an array, an iterator, a helper object and a closure were all taken for constants. The trial of a resume ends at step 256.

**Fix.** Whenever the state is saved or sent, these are compared with what they were at first. Those that changed go into notes, which are not hashed, so a run keeps its hashes.
If one cannot be written down, a restore builds a new scheduler and steps it through all earlier steps. It is refused if that gives other rates than were saved.

**Test.** Such a checkpoint is now refused for a plain resume if the job has code of its own in an update. See [the sealed update](../sealed-update.md), and `tests/golden/test_own_optimizers.py`.

**Cost.** One more small tensor for each scheduler. Stepping again takes some 40 s for each layer and million steps, in a spot check too, and repeats what the scheduler logs. The first resume of an earlier run with a scheduler class of its own does it too.
