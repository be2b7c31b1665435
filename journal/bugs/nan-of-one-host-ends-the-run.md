# A NaN from one faulty host ends the run as if the job were at fault

Severity: crash or hang. Status: open.

**How it showed.** One host's loss or gradient is not finite, and the others would get a finite one. The run exits 1, and says that the job failed. A warning before that names the worker.

**Found by.** An independent reviewer.

**Cause.** A step with a number that is not finite is never retried.

**Fix.** None was attempted. A retry without the host would finish the run. But no replica checks a host's passes, so its earlier, finite gradients may be wrong too, and the run would then exit 0 with wrong bits.
A fix must also put that host's steps in doubt, as a failed spot check does, and that too ends the run.

**Test.** `tests/simulation/test_known_issues.py::test_a_host_that_alone_gets_a_number_that_is_not_finite_is_left_out` is expected to fail.

**Cost.** The run exits 1. Resume without the named host. If that gets past the step, check the run with `verify --against` a reference, or go back to before that host joined.
