# A host with another copy of the held-out set changed the evaluations in silence

Severity: wrong answer. Status: fixed.

**How it showed.** The held-out set of one of two hosts changed after the start. The run went on evaluating on a mixture of both copies.

**Cause.** Hosts compared the held-out set only at their start, and a large one only by samples.

**Fix.** In every evaluation, two hosts load each micro-batch and vote its hash. A difference is settled like one in a step, before the evaluation is reported.

**Test.** `tests/coordinator/test_inputs.py::test_a_stale_held_out_set_gives_no_evaluation`

**Cost.** One more load of a held-out micro-batch whose two ends are on one host.
