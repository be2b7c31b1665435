# `--forget-run` on a host with a missing mount threw a live run out

Severity: lost work. Status: fixed.

**How it showed.** A host had an old copy beneath its missing mount, and was given the `--forget-run` that its refusal named. It began a timeline in its copy. The live hosts dropped their unsaved steps, and their directory was refused from then on.

**Found by.** An independent tester of [an earlier fix](frozen-host-undoes-a-backup.md).

**Cause.** The flag was obeyed although the run was live in another directory at the same path.

**Fix.** [The check for a copy at the same path](copy-at-the-same-path.md) comes before the flag is obeyed, and has the limits described there. The first refusal still names the flag.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_launch_search.py::test_it_is_let_in_once_the_mount_has_covered_it`.

**Cost.** Stop a run before you resume its backup.
