# Nothing was saved if the coordinator's host lost its mount, and the other host had the same name

Severity: lost work. Status: fixed.

**How it showed.** Two containers had one host name. The coordinator's lost its mount. The run trained on with warnings, and never saved again.

**Found by.** An independent tester of the operator's tools.

**Cause.** A coordinator hands over only to another host, and it told hosts apart by their names.

**Fix.** Another agent is another host.

**Test.** `tests/agent/test_whose_store.py::test_checkpoints_go_on_if_the_coordinator_s_host_loses_its_mount_and_another_has_its_name`.

**Cost.** Two `join`s on one machine may swap the coordinator in an outage of the store, as two machines do.
