# After one lost node, Slurm reported an unfinished or failed run as completed

Severity: wrong answer. Status: fixed.

**How it showed.** The job ended as `COMPLETED 0:0` at its time limit, and was not requeued.

**Found by.** An independent audit.

**Cause.** `srun` exits with 0 when its node fails, and the script took any 0 for a finished run.

**Fix.** The script asks `unbroken status`.

**Test.** The last two tests of `tests/slurm.py`, which `make slurm` runs.
