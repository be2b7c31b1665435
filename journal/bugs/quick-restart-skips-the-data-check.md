# A cluster that was restarted within 30 s did not check its data

Severity: wrong answer. Status: fixed.

**How it showed.** The only host was killed, an example that it had trained on was edited, and the same `join` resumed and finished.

**Cause.** A recent status was taken for a live run, and a host that joined a live run skipped the check.

**Fix.** Every host makes the check.

**Test.** `tests/coordinator/test_inputs.py::test_a_host_whose_data_goes_stale_stops_the_run`, in which the joining host reports on its check

**Cost.** A joining host loads the job once more, and batches for about a second.
