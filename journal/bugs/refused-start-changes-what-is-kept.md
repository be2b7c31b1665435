# A refused start changed what the run keeps

Severity: lost work. Status: fixed.

**How it showed.** A resume with `--keep-saves 3` exited 2. The next, without the flag, deleted six checkpoints.

**Found by.** An independent tester, from an earlier tester's lead.

**Cause.** The flag reached the ledger before any step was compared.

**Fix.** A launch that is refused, or fails before its first layout, withdraws both retention flags unless it has saved (`checkpoint/resumes.py`). A host that loses the race for the launch records none.

**Cost.** None.

**Test.** `tests/checkpoint/test_what_survives.py`.
