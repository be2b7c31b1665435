# A loss's count that had a gradient was detached in silence

Severity: wrong answer. Status: fixed.

**How it showed.** The loss returned `((losses * w).sum(), w.sum())`, with weights that the model computed. A plain loop also differentiates the count, so the run trained another objective.

**Found by.** An independent tester of jobs.

**Cause.** A step divides by the count as by a constant, which no document said.

**Fix.** The job is refused if the count has a gradient for the last layer's weights. If it has one only for that layer's inputs, it may be a mask that travels with the activations, so the preflight warns.

**Test.** `tests/preflight/test_preflight.py::test_a_count_that_depends_on_the_weights_must_be_detached`

**Cost.** Such a run resumes only once the job detaches the count, which keeps its bits.
