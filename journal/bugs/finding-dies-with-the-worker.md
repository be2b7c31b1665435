# A failed spot check was thrown away if its worker had died

Severity: wrong answer. Status: fixed.

**How it showed.** A replica miscalculated for eight steps and was killed. Its checker then found the differences. The run exited 0 with wrong weights.

**Cause.** The agent passed answers to the worker without reading them. Likewise, a difference that another host had found was known only to the worker that had asked.

**Fix.** The agent reads every answer, reports a finding in its heartbeats, and marks it in the store. A difference in another host's sample becomes a finding after 10 s, unless that host has made a better one.
A run does not finish while a live host checks a lost worker's samples.

**Test.** `tests/agent/test_findings.py::test_the_host_keeps_the_finding_of_a_worker_that_has_died` and the two after it, `tests/checkpoint/test_in_doubt.py::test_a_run_does_not_finish_while_a_host_checks_the_sample_of_a_dead_worker`

**Cost.** The end of a run can wait for a lost worker's checks, for at most 20 s in the coordinator and 20 s in that host.
