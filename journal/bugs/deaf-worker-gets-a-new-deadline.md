# A worker that takes no commands is evicted late if it also stalls, or is cut off one way

Severity: broken promise. Status: fixed.

**How it showed.** The run waited for such a worker for more than a deadline.

**Found by.** The simulation, with seeds 7622 and 9423.

**Cause.** The wait counted from the first report that lacked the command, so a stall before that report was not counted. And it began anew at each report of a suspected worker, even if a quiesce was waiting for that worker.

**Fix.** A stall and the lag after it share one deadline. The worker is evicted only once its stamp shows that a message has reached it which was sent well after the repeated command, so a backlog of old reports proves nothing.
A suspected worker keeps its wait for as long as each of its reports is answered with the command.

**Test.** `tests/simulation/test_deaf_workers.py`, and both seeds in `tests/simulation/test_regressions.py`.
