# Some late or false evictions on busy machines are unexplained

Severity: broken promise. Status: open.

**How it showed.**

- Nine of 21 runs of `make storm` [failed on evictions](../last-long-runs.md). [A woken coordinator](woken-coordinator-repeats-an-eviction.md) explains only some.
- `unbroken chaos` had late evictions while all hosts of a layout were lost or frozen.
- On 64 hosts, [a worker that may have been healthy](../cluster-64.md#notes-on-the-runs-at-582e738) was evicted.
- On 497 hosts at `d14d9341`, in the 45 s after the loss of all relays, three hosts were evicted five times as cut off from healthy peers. Their new connections timed out, so it may have been the network.
  At `2d0d2cdd` it happened [30 times in eight minutes](../where-the-time-goes.md#hard-faults), each time to a host whose kernel was repeating its requests for connections.

**Found by.** Our own storms, and an independent tester.

**Cause.** Unknown. The machines may have starved the processes.

**Fix.** None was tried. Run the storm on an idle machine, and keep the logs of a run that fails.

**Test.** None yet, since nobody can repeat them at will.
