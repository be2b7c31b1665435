# `--forget-run` on a host with a missing mount threw a live run out

Severity: lost work. Status: fixed.

**How it showed.** A host had an old copy beneath its missing mount, and was given the `--forget-run` that its refusal named. It began a timeline in its copy. The live hosts dropped their unsaved steps, and their directory was refused from then on.

**Found by.** An independent tester of [an earlier fix](frozen-host-undoes-a-backup.md).

**Cause.** The flag was obeyed although the run was live in another directory at the same path.

**Fix.** [The check for a copy at the same path](copy-at-the-same-path.md) comes before the flag is obeyed, and has the limits described there. The first refusal still names the flag.

**Test.** `tests/agent/test_backups.py::test_a_copy_at_the_live_run_s_own_path_is_waited_for_like_a_late_mount`.

**Cost.** Stop a run before you resume its backup.
