# A worker that was slow for a few seconds stayed out for twelve deadlines

Severity: broken promise. Status: fixed.

**How it showed.** One of four replicas was very slow for 8 s, and then had no work for 58 s. `status` called it slow all that time.

**Cause.** A worker without work is not timed, so nothing shows that it has recovered. Its estimate was dropped only after twelve deadlines.

**Fix.** A slow worker gets another chance after two deadlines. The wait doubles with each chance, up to twelve, until the worker has proved to be no longer slow.

**Test.** In `tests/coordinator/test_layer_drift.py`: `test_a_worker_that_was_briefly_slow_has_work_again_within_four_deadlines_each_time` and the test after it.

**Cost.** A worker that stays very slow is tried three more times at first, and each try slows about two steps.
