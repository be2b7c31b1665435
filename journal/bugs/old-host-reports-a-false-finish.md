# A host that slept while `steps` was raised reported the longer run as finished

Severity: wrong answer. Status: fixed.

**How it showed.** With `steps=60` it won an election, printed `finished` at step 80, and wrote that to the history and the status.

**Cause.** Any checkpoint at or beyond `steps` was taken for the last.

**Fix.** A coordinator that finds one beyond `steps` resigns, and its host exits 2. The run gets no `failed` event.

**Test.** `tests/agent/test_whose_store.py::test_a_host_that_slept_while_steps_was_raised_exits_2_and_reports_no_finish`

**Cost.** None.
