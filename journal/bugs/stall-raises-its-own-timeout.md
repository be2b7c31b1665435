# A hang for which a worker was evicted raised the timeout of its next one

Severity: broken promise. Status: fixed.

**How it showed.** With a deadline of 3 s, a worker's second hang was evicted after 15 s.

**Cause.** A call that overran its timeout was taken as a measurement.

**Fix.** Such a call gets longer only until two updates have begun. If it is as slow again in that time, as its retry is if the job is slow by nature, that is a measurement.

**Test.** `tests/worker/test_call_timeout.py::test_a_second_hang_is_evicted_as_quickly_as_the_first`

**Cost.** A call that overruns now and then gets its worker evicted each time. Set `--call-timeout` for it.
