# A layer whose spot checks always raised got no warning if another stage on its host passed

Severity: broken promise. Status: fixed.

**How it showed.** With two stages on one host, a layer that raises in any fresh process went unchecked in silence. Samples for which no checker was left were dropped in silence too.

**Cause.** The host had one count of errors, which any other answer reset.

**Fix.** It counts for each layer, update and evaluation. A sample that meets a checker just as it dies goes to the next, and a host that must drop one warns. The run is not stopped, since a sound job can raise in a checker, for lack of memory or of a connection.

**Test.** `tests/agent/test_findings.py::test_a_layer_that_always_raises_is_reported_although_another_passes`

**Cost.** None.
