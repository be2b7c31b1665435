# The last long runs

## The storm's seeds, one by one, before release 0.3

**`make storm` has not passed whole.** Of 17 runs with 2,442 faults, seven failed. All had the reference's bits. They had about six cores each, on a machine at a load of 90 to 290.
A seed does not fix the timing, so a later pass does not prove a fix. Each fix has a test of its own.

| code | passed | failed |
|---|---|---|
| Before d94ff2e7 | 1000, 1001 | |
| d94ff2e7 | 1002, 1004 | 1003: [a missing eviction](bugs/killed-leaver-is-never-evicted.md). 1005: [a false one](bugs/worker-is-back-before-its-agent.md). Both: [descriptors](bugs/watcher-s-descriptors.md). |
| A draft of c63676d7 | 1005, 2001, 2002 | 1003 and 1007: [a repeated eviction](bugs/incarnations-start-again.md). 1006: [a late restore](bugs/restore-waits-behind-dead-relays.md). |
| 8b09445b | 1003, 2003, 2005 | 1007 and 2004: two more kinds of [repeated eviction](bugs/incarnations-start-again.md). |

Seeds 0 to 11 and 2000 were not among them, and 1006, 1007 and 2004 did not run after their last fixes. A run from seed 1000 on took 2 to 8 minutes, so the whole storm needs about 80 minutes on fewer than 12 cores.

## The simulation's seeds, before release 0.3

**`make simulate` does not pass.** Of its 140,700 seeds 103,687 ran, each on one of four commits: all 40,700 targeted ones, and 62,987 of the default ones. Eleven had 1,000 workers.
28 failed, none with a wrong bit. Nine of those still fail at dff0c9b3. A seed that passed did not run again after later changes.

| code | seeds | failed |
|---|---|---|
| 0cc633f8 | 31,074 | 7622, 8377, 9423, 12747, 6000000722, 47000000755, 47000000861 |
| 25136f85 | 14,017 | 21610, 40000001026, 43000001177 |
| cc3cfdc9 | 36,333 | 24476, 26634, 26924, 36318, 36351, 37907, 39296, 41649, 42999, 6000002030, 10000001999, 43000001879 |
| f52ff559 | 22,263 | 57517, 59981, 61791, 63673, 6000002784, 6000002898 |

| outcome | seeds |
|---|---|
| Fixed in the system | 24476 ([lost steps](bugs/witness-drops-its-own-stage.md)), 47000000755 ([endless ties](bugs/bad-host-that-cannot-be-singled-out.md)), and ten with wrong evictions: [7622, 9423](bugs/deaf-worker-gets-a-new-deadline.md), [21610, 26634, 39296](bugs/unfound-winner-evicts-everybody.md), [41649, 42999](bugs/stall-counts-again-after-a-missed-ping.md), 12747, 37907, 6000000722 |
| The check was wrong, and [was replaced](changed-tests.md) by one as strict | 8377, 10000001999, 40000001026 |
| The check was wrong, and its replacement is weaker than it could be | 36351, 43000001177, 43000001879 |
| Passes only because its layouts have changed | 47000000861: a second wrong host miscomputes a step that is computed again, and the history stops the run. |
| Still fail | [61791](bugs/run-never-settles-after-two-wrong-sums.md), and [eight with wrong evictions](bugs/seeds-with-late-evictions.md) |

The simulation's profile is flat: apart from garbage collection, no function takes 2% by itself. Thirty seeds took 8.7 s of processor time, 6.7 s with fewer collections, and 5.1 s on a Python 3.11 that was also built with
`--enable-optimizations`, as Debian's is. `torch.inference_mode` made that 6.1 s. Each figure is one run on a busy machine, and all had the same number of events. The seeds above took 12.8 core-hours on Debian's Python.

## Earlier runs

Those at 6f74d99 and 6bc2319 ran side by side with the audit, on 32 cores at a load of 60 to 190. That may have made evictions late, and we did not repeat them on an idle machine.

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

## `make storm`, at 28b91a1f

**19 of its 26 runs passed,** with 4,017 faults on 10 busy cores, two or three runs at a time. No process grew beyond its limits. All seven failures were about evictions.
Only those seeds, and 1002 and 1003, ran again after the fixes.

| seed | cause | afterwards |
|---|---|---|
| 0 | [Waking hosts](bugs/waking-hosts-put-off-an-eviction.md) | passed at d6bd9c75 |
| 1 | [A returning host's doubt](bugs/returning-host-delays-evictions.md) | passed at d6bd9c75 |
| 8 | [A worker that no survivor knew of](bugs/worker-is-lost-with-all-who-knew-of-it.md), which is still open | failed at d6bd9c75, with no fix |
| 9 | As for seed 0 | passed at d6bd9c75 |
| 1005 | [No watchers](bugs/dead-relays-leave-no-watchers.md), and [a repeat](bugs/awaited-worker-is-redated.md) | failed at 3cd5f260, for a race in `chaos` and [an open bug](bugs/late-winner-evicts-a-dismissed-worker.md); passed at d6bd9c75 |
| 1006, 1007 | [A starved etcd](bugs/private-etcd-waits-for-a-core.md). In 1006, `chaos` also took a dead worker for a healthy one. | passed at 3cd5f260 |
