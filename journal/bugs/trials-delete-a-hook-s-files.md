# A hook can still delete or add files in the preflight's trials

Severity: lost work. Status: open.

**How it showed.** A hook that deletes its older snapshots does so in the trials too. One that saves under a new name saves a miniature there, and one that writes in place, from a thread, from another library or by `from torch import save` changes the file. So does one that saves in the very first update.

**Found by.** Its author, while fixing [the overwriting](preflight-overwrites-snapshots.md).

**Cause.** The trials run the job's hooks, and only some of Python's ways to replace a file are turned aside.

**Fix.** In part, as in that file. To confine these trials would make such hooks fail, and [a failed trial checks nothing](logging-hook-hides-checks.md). Left to try: an overlay file system, where the kernel allows one without privileges.

**Test.** `tests/preflight/test_overwrites.py::test_saved_files_are_not_deleted` is expected to fail.

**Cost.** Checkpoints are not affected. Use `export` for snapshots.
