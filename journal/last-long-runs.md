# The last long runs

These ran side by side with the audit, on 32 cores at a load of 60 to 190. That may have made evictions late, and we did not repeat them on an idle machine.

## `make storm`, at 6f74d99

**It fails.** We ended it after 12 runs with 1,839 faults. All had the reference's bits, and seven passed. The other five failed only on evictions, at a deadline of 1 s:

| seed | finding |
|---|---|
| 0 | A healthy worker was evicted as cut off. |
| 1 | Three evictions were up to 0.07 s late. |
| 7 | One was 0.58 s late, after a loss of power. |
| 8 | One was 1.42 s late, after the loss of a coordinator. |
| 10 | A healthy worker was evicted in a failover. Two dead ones were evicted only after 7.7 s and 33.5 s. |

None was traced. They resemble [the late election](bugs/election-outlasts-the-rest-of-a-deadline.md), [the worker that only sleeping hosts know](bugs/only-sleeping-hosts-know-the-worker.md)
and [the simulation's needless evictions](bugs/seeds-with-wrong-evictions.md).

## `make simulate`, at 6bc2319

**It fails.** Of its 18 targeted ranges 17 ran whole, with 37,700 seeds, and one in part. The 100,000 default seeds did not run. Six seeds failed, all on evictions:
[46000000971](bugs/isolated-host-wins-again.md), [30000004641](bugs/stall-that-ends-in-a-one-way-cut.md) and [four others](bugs/seeds-with-wrong-evictions.md).
[Three of its checks were narrowed](changed-tests.md#a-reading-of-the-last-changes) afterwards, and may flag more.

`make storm-scale` and all of `make fuzz` have not run on this code.
