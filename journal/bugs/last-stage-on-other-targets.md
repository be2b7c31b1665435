# The first and the last stage loaded different batches, and the run trained on the mixture

Severity: wrong answer. Status: fixed.

**How it showed.** Labels went bad in the copy of the host with the last stage. The run finished with wrong weights, and the history described the sound labels.

**Cause.** Both stages hashed each batch, but only the first stage's hash was used.

**Fix.** Every load's hash is in its worker's vote. If two differ, the step is tried once more, and then the run stops with status 2 and names the workers and the examples.

**Test.** `tests/coordinator/test_inputs.py::test_a_host_whose_data_goes_stale_stops_the_run`

**Cost.** One host with a bad copy stops the run, since two hosts cannot show which of them is right.
