# A hook can still delete or add files in the preflight's trials

Severity: lost work. Status: fixed.

**How it showed.** A hook that deletes its older snapshots does so in the trials too. One that saves under a new name saves a miniature there, and one that writes in place, from a thread, from another library or by `from torch import save` changes the file. So does one that saves in the very first update.

**Found by.** Its author, while fixing [the overwriting](preflight-overwrites-snapshots.md).

**Cause.** The trials run the job's hooks, and only some of Python's ways to replace a file are turned aside.

**Tried first.** In part, as in that file. To confine these trials would make such hooks fail, and [a failed trial checks nothing](logging-hook-hides-checks.md). Left to try: an overlay file system, where the kernel allows one without privileges.

**Fix.** [The sealed update](../sealed-update.md) refuses a hook that can reach a file before any update is made. Snapshots belong in `after_update`, which the preflight never calls.

**Test.** `test_a_hook_that_uses_files_is_refused_before_it_touches_one` in `tests/numerics/test_update_rules.py`.
