# A hang for which a worker was evicted raised the timeout of its next one

Severity: broken promise. Status: fixed.

**How it showed.** With a deadline of 3 s, a worker's second hang was evicted after 15 s.

**Cause.** A call that overran its timeout was taken as a measurement.

**Fix.** Such a call gets longer only until two updates have begun. If it is as slow again in that time, as its retry is if the job is slow by nature, that is a measurement.

**Test.** `tests/worker/test_call_timeout.py::test_a_second_hang_is_evicted_as_quickly_as_the_first`

**A fault of this fix.** An optimizer that took 1.3 deadlines in every tenth update had cost one eviction. Now it overran each time, and the job failed at step 40. So a call's second overrun on a worker is a measurement too. `tests/worker/test_call_timeout.py::test_a_call_that_is_slow_in_every_tenth_step_overruns_only_twice`

**Cost.** A call that overruns now and then gets its worker evicted twice. After two hangs that ended by themselves, a third in the same call is noticed later, and a warning says so. `--call-timeout` avoids both.
