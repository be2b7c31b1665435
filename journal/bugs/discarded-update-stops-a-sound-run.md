# A wrong update that the run had discarded could still stop it, if its worker was away at the time

Severity: broken promise. Status: fixed.

**How it showed.** By reading. A replica makes a wrong update in a sampled step, and freezes. The others go on without it. When it is next given a place, its failed check puts 100 sound steps in doubt.

**Cause.** Any new layout counted as keeping the worker's last update.

**Fix.** Only a layout that starts from that very state does. Becoming a learner or dropping the state discards the update. An update also counts as kept once it is in a checkpoint, since a stop has no next step.

**Test.** `tests/worker/test_trainer.py::test_a_sampled_update_is_checked_only_if_the_next_layout_starts_from_it`

**Cost.** None.
