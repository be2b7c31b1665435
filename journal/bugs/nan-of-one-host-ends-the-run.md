# A NaN from one faulty host ends the run

Severity: crash or hang. Status: open.

The job is no longer blamed for it. That the run ends is open.

**How it showed.** One host's loss or gradient is not finite, and the others would get a finite one. The run exits 1, and says that the job failed. A plain resume then keeps that host's earlier steps.

**Found by.** An independent reviewer.

**Cause.** A step with a number that is not finite was never retried.

**Fix.** In a run of several hosts, the step is tried once more, without that host if it can be spared. If the number is again not finite, the job has failed. Otherwise this counts as a failed spot check: the error names the worker, and the last 100 steps are in doubt.

**Why the rest is open.** The host is then known to compute passes wrongly, and no replica has checked its earlier, finite gradients. To train on could end in exit 0 with wrong bits.
Recomputing from the newest checkpoint would not do, as that may be one step old. The run would have to go back past the steps in doubt by itself. Only a host's start can do that, with `--from-save`, and this was not built.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_host_that_alone_gets_a_number_that_is_not_finite_is_blamed_and_its_steps_are_in_doubt`.
`tests/simulation/test_known_issues.py::test_a_host_that_alone_gets_a_number_that_is_not_finite_is_left_out` is expected to fail.

**Cost.** A job that diverges on several hosts fails one attempt later. After a host's NaN, even a passing one, a resume needs the `--from-save` that the error gives.
