# `--retract` to a damaged checkpoint discarded the intact ones

Severity: lost work. Status: fixed.

**How it showed.** `--from-save 60 --retract` failed on a damaged shard. Steps 80 and 100 were gone already.

**Found by.** An independent tester of the operator's tools.

**Cause.** The entry that went back dropped them, before anything was loaded.

**Fix.** The retraction is pending until the first layout, and a failure takes it back. Checkpoints in doubt must never return, so before a going back drops those, the host reads every shard of its target.

**Cost.** One more entry for a `--retract`, and one more reading of the checkpoint after a finding.

**Test.** `tests/checkpoint/test_what_survives.py`, `tests/checkpoint/test_advice.py::test_a_retraction_whose_resume_fails_is_taken_back_and_its_flag_is_not_spent`, `tests/checkpoint/test_advice.py::test_going_back_from_a_finding_to_a_damaged_checkpoint_changes_nothing`.
