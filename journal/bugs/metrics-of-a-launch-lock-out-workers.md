# The rule of one set of metrics for a launch kept sound workers out

Severity: broken promise. Status: fixed.

**How it showed.** A first host without workers had an older copy of the job, and all others were refused. And after an edit of a default that only a metric uses, a dead worker could not restart.

**Found by.** An independent tester of the fixes.

**Cause.** The launch took its metrics from a host that computes none. A restarted worker looked for edits of the metrics in their code alone.

**Fix.** The first host with workers sets them, by an entry of the ledger. Defaults count too.

**Cost.** One more entry in such a launch.

**Test.** `tests/agent/test_launch_search.py::test_the_first_host_with_workers_chooses_the_metrics`, `tests/preflight/test_texts.py::test_a_restarted_worker_notices_a_default_that_only_a_metric_uses`
