# A resume was accepted although it changed the rates of steps that were already trained

Severity: wrong answer. Status: fixed.

**How it showed.** A decay was moved from step 1010 to 1050 after step 1020. In another run, raising `steps` from 600 to 700 moved a short cool-down. Both finished with weights that no uninterrupted run has.

**Cause.** Beyond step 256, the schedule was compared only at steps that are 5% apart.

**Fix.** Each step in the history has a running hash of all rates up to it, and a starting host compares its own. A run of an older version has none, and its resume warns that only samples were compared.

**Test.** `tests/agent/test_data_check.py::test_no_rate_that_was_used_may_change`, `tests/agent/test_data_check.py::test_rates_that_an_older_version_did_not_record_get_a_warning`

**Cost.** About 20 bytes a step in the history, and a table of 4 bytes a step in each worker.
