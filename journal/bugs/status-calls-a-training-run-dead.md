# `status` said `dead` of a run that trained while no host reached the store

Severity: broken promise. Status: fixed.

**How it showed.** The state was `dead`, and only the detail said that the run might merely lack its store.

**Cause.** `status` went only by writes to the store.

**Fix.** If nothing is written, `status` tries the port of the last coordinator, and asks etcd for a successor's lease. If it finds either, the state is `unknown`, and the detail says why. It asks no etcd with TLS, since the address comes from the store and would be sent the user's login.

**Test.** `tests/observe/test_status.py::test_a_run_that_trains_without_its_store_is_not_called_dead`

**Cost.** A new state, `unknown`. A frozen coordinator gives it too, and so does a killed cluster until its lease has expired. From a machine that reaches neither, the state is still `dead`.
