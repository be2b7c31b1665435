# The preflight never ended if a layer's inputs took a sixteenth of `--memory`

Severity: crash or hang. Status: fixed.

**How it showed.** `plan --memory 400MiB`, for layers that pass on 32 MiB, forked one process after another for ten minutes, and printed nothing. `run` has the same preflight.

**Found by.** Its author, while fixing [a plan that was far above the peak](plan-far-above-the-peak.md).

**Cause.** A process that has grown by an eighth of `--memory` leaves the next layer to a new one. The two samples of that layer's inputs counted as growth, so each new process gave up at once.

**Fix.** Each process probes at least one layer.

**Test.** `tests/worker/test_full_workers.py::test_the_preflight_ends_although_a_layer_s_inputs_take_much_of_the_memory`

**Cost.** None.
