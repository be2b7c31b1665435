# A refusal brought back a checkpoint whose steps had been recomputed and put in doubt

Severity: wrong answer. Status: fixed.

**How it showed.** After `--from-save`, a bad machine reproduced its own wrong steps, and was caught. The sound machines could not reproduce them, and exited 2. That reinstated the earlier timeline's checkpoint, and the next start finished from it with wrong bits.

**Found by.** An independent tester of the core.

**Cause.** Since a finding about recomputed steps spares the earlier timeline's checkpoints, they were treated like any that are set aside.

**Fix.** A failed resume reinstates no checkpoint that follows a step in doubt, until the run has got that far again. Recomputing then decides: if the steps come out as in the history, the checkpoints were sound. If not, the message advises `--retract`.
Deleting them at the finding was rejected. A machine that went bad only yesterday would cost weeks of sound checkpoints.

**Cost.** After such a refusal the run waits for its user.

**Test.** `test_no_refusal_brings_back_a_checkpoint_whose_steps_were_recomputed_and_doubted` and the next, in `tests/agent/test_going_back.py`.
