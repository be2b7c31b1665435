# A metric that was added to a live run's job put sound checkpoints in doubt

Severity: lost data. Status: fixed.

**How it showed.** After the edit, a worker restarted or a host joined. Steps reported the metric from only some micro-batches. A spot check then ended the run, and its advice deleted permanent checkpoints.

**Found by.** An independent tester of the operator's tools.

**Cause.** The fix that let a resume change the metrics let every start do so, but steps sum them over workers and spot checks compare them. It also missed an edit of only a number or a name in a metric.

**Fix.** The metrics have a hash of their own, which the launch records. A host with another is refused. A restarted worker imports the files that its host began with, as checkers do. Refusing that worker was tried first, and cost the run the worker without a word.

**Cost.** A host with other metrics must wait for a resume. It has pinned its texts before it is refused, so the run's recorded metrics are no longer compared.

**Test.** `tests/checkpoint/test_allowed_changes.py::test_all_workers_of_a_launch_compute_the_same_metrics`
