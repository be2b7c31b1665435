# A host that was refused had already bound the run to its later rates

Severity: broken promise. Status: fixed.

**How it showed.** A host with more `steps` and another schedule beyond the run's end was refused. Raising `steps` with the unchanged job was then refused for good.

**Found by.** An independent tester of the operator's tools.

**Cause.** It added its rates to `run.json` before its token and its flags were checked.

**Fix.** A host adds them after all checks. A second tester found the same with the hashes of later batches, which a host now adds only up to a live run's last step.

**Test.** `tests/checkpoint/test_edited_resume.py::test_a_host_that_is_refused_leaves_the_run_s_record_alone`.

**Cost.** One more read at a start.
