# `status` called a killed run live if another run had the same --ports

Severity: broken promise. Status: fixed.

**How it showed.** Run A was killed, and run B started with the same `--ports`. `status` of A said `unknown` and `live`.

**Found by.** An independent tester of the operator's tools.

**Cause.** [Any listener on the coordinator's port](status-calls-a-training-run-dead.md) counted.

**Fix.** A listener does not count if etcd has another run's claim with that address, or if it is a process of this machine that began after the status was written. A stranger on another machine that etcd does not know still gives `unknown`.

**Test.** `tests/observe/test_status.py::test_another_run_on_the_same_port_is_no_sign_of_life`.

**Cost.** One more request to etcd, if the run writes nothing.
