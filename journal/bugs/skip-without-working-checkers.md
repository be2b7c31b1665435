# Without working checkers, a faulty machine's NaN can skip a sound step

Severity: wrong answer. Status: open.

**How it showed.** It takes `on_nonfinite="skip"`, a machine that gets the same NaN twice, and no other machine whose checker can load the job. The run warns that it skips spot checks, and skips the step.

**Found by.** An independent reader, a model, in the test of [the fix for a hang](skip-needed-a-new-layout.md).

**Cause.** A skip waits for another machine's checker. Waiting for ever hung sound runs whose job no longer loaded in a new process, so the worker gives up after three rounds.
0.4.0 asked another machine's worker instead, and had this case right unless a layer masked with `-inf`.

**Fix.** None yet. To try: let the vote say that it is unconfirmed, and have a worker of another machine compute that micro-batch, by other routes in the same layout.

**Test.** `tests/simulation/test_skipping.py::test_such_a_run_does_not_skip_on_the_word_of_a_faulty_machine` is expected to fail.
