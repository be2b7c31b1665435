# A worker that could not be started again ended its host, without a checkpoint

Severity: lost work. Status: fixed.

**How it showed.** A worker died while its host briefly had no free descriptor. The host exited 1 with a traceback, and took the healthy replica with it.

**Found by.** An independent tester of the core.

**Cause.** Nothing caught an error in starting a worker.

**Fix.** A restart that fails gives a warning, and is repeated with the usual backoff.

**Cost.** None.

**Test.** `tests/agent/test_worker_processes.py`
