# A job that terminated a process of its own hung the start, or dismissed its worker

Severity: crash or hang. Status: fixed.

**How it showed.** `with multiprocessing.Pool()` hung `run` before any event. A helper that a data set terminated lived on, and its worker left the run.

**Cause.** The job's processes inherited that SIGTERM is ignored, and in a worker also the descriptor through which it hears of signals.

**Fix.** Processes that run the job's code have a handler that does nothing, which `exec` resets. A fork gets the default back, and no descriptor. The signal is blocked until then.

**Test.** `tests/agent/test_job_processes.py::test_a_job_may_terminate_its_processes`

**Cost.** A SIGTERM to a host's whole process group now ends the job's helpers too, as it would in a script.

**What an independent audit found.** That lost work. `multiprocessing.Pool` never answers for a task whose process has died, so the worker was evicted as stuck, and the stop saved nothing. A worker that is leaving now interrupts a load that has used half of its timeout. A load changes no state, so the last step is saved. A checker that waits for such a pool can still delay the exit, after the save, up to `--stop-timeout`. Test: `tests/agent/test_job_processes.py::test_a_stop_saves_although_its_signal_ends_the_process_that_an_example_waits_for`.
