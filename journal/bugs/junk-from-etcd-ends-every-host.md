# One forged answer from etcd crashed every host, or left them without a coordinator for good

Severity: security. Status: fixed.

**How it showed.** A revision of 30 digits made all hosts exit 1 without a checkpoint. A chunk of negative length ended the thread that looks for a
coordinator, and the run hung.

**Cause.** Numbers from etcd were not bounded, and only some exceptions counted as a failed request. The threads that poll etcd and renew the lease
could end unnoticed.

**Fix.** Numbers and the bytes of an answer are bounded, and any exception of a request counts as no answer. The threads for the lease, etcd, the
run's end and the store's timeouts end their process if they raise. The thread that shows events prints the error and goes on.

**Test.** `tests/comm/test_etcd.py::test_a_number_out_of_range_is_not_an_answer` and
`test_an_error_in_the_thread_that_keeps_the_lease_ends_the_coordinator`, and
`tests/agent/test_event_feed.py::test_an_event_that_cannot_be_shown_hides_no_later_one`.

**Cost.** None.
