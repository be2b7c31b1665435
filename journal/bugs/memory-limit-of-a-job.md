# The default of --memory missed the limit of a Slurm job

Severity: crash or hang. Status: fixed.

**How it showed.** Workers were planned for the whole machine.

**Found by.** An independent audit.

**Cause.** Only the root cgroup was read. Slurm and systemd set their limits further down.

**Fix.** The lowest limit from the process's own cgroup up to the root counts.

**Test.** `tests/agent/test_memory_limit.py`.
