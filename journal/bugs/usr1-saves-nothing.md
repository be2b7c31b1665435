# SIGUSR1 and SIGUSR2 killed a host with no checkpoint

Severity: lost work. Status: fixed.

**How it showed.** Many Slurm scripts announce the time limit with one of them.

**Found by.** An independent audit.

**Cause.** Three places each listed the signals to stop, and none had these.

**Fix.** One list, `STOP_SIGNALS`. `deploy/slurm.sh` requeues the job after any of them.

**Test.** `test_a_scheduler_s_notice_to_every_process_is_a_stop` in `tests/agent/test_stopping.py`.
