# The last long runs

## The simulation's seeds, after release 0.4

**`make simulate` does not pass, and has not run whole.** 4,239 of its 143,200 seeds ran, on four busy cores: about the first 180 of each of its 22 ranges, the pools with sites included, and 22 that had failed before. None had 100 workers or more.
Six failed, none with a wrong bit or a lost checkpoint. The 22 ran on the last four commits, and most others on only one.

| code | seeds | failed |
|---|---|---|
| 4148adbd | 987 | 10108, 26924 |
| 22220700 | 712 | those, 30000004306 and 47000001429 |
| 3b4dbc54 | 636 | 26924, 30000004306, 47000001429 |
| 5768e850 | 1,799 | 26924, 30000004306, 6500000108, 20000000111 |
| e0ea7696 | 902 | 26924, 30000004306 |

| outcome | seeds |
|---|---|
| Fixed in the system | 10108 ([a needless spare](bugs/useful-newcomer-stays-a-spare.md)). 20000000111, which fails at 4148adbd too: after an update had raised in a checkpoint's step, the attempt waited for that worker for ever (f4c21318). |
| Passes since 5768e850, and was not traced | 47000001429 |
| Still fail | 26924 and 30000004306 ([a successor cannot rule out its own cut](bugs/late-or-false-evictions.md)). 6500000108, which passes at 3b4dbc54: in a stop of all hosts, one moves to a relay that has just exited, and its healthy worker is evicted. |

## The simulation's seeds, before release 0.4

**`make simulate` does not pass, and has not run whole.** Of its 143,200 seeds 45,855 ran: 43,111 of the 43,200 targeted ones, and 2,744 of the default ones. The 89 other targeted ones have 100 workers or more, and no such seed ran.
44 failed, none with a wrong bit. Five still fail at 0f61f3ce, which has the release's `src/`. Most seeds ran once, and not again after later changes. They took 11 core-hours on Debian's Python.

| code | seeds | failed |
|---|---|---|
| d14d9341 | 16,544 | 33 |
| fc76c350 | 2,851 | 3 |
| aafe4147 | 12,431 | 4 |
| 9e54498c | 1,853 | 0 |
| d4d0fb36 | 5,559 | 0 |
| 05fb316f | 6,325 | 9, of which 4 were new |
| 0f61f3ce | 325 | 5, none new |
| c675883f, with the same `src/` and narrower checks | 4,075 | the same 5 |

The last row has every seed that failed here, those of the table for release 0.3, and at least the first 50 of each targeted range, but 10 of the one with turns. At 9e54498c and d4d0fb36 the check of spares was weaker than it is now.

| outcome | seeds |
|---|---|
| Fixed in the system | 47000001853 and 47000002527 ([a sound machine's steps were put in doubt](bugs/verdict-on-a-sum-decides-an-update.md)), 47000000370 ([a sound job was blamed](bugs/successor-blames-the-job-for-a-tie.md)), 6500000213, 6500000264 and 6500000482 ([false evictions with turns](bugs/hosts-without-a-route-are-evicted.md)), 6000001540 and 6000002260 ([evictions behind relays](bugs/evictions-when-all-relays-fail.md)), 43000000578 ([a missing eviction](bugs/death-of-a-barred-worker-had-no-event.md)), and 6000000055, 30000001850, 40000000127 and 43000000675 ([needless spares](bugs/useful-newcomer-stays-a-spare.md)) |
| Pass after those changes, and were not traced | 43000002120 (a missing eviction, as at `bbf2f81a`), and 10000001431, 10000002692, 43000000660 and 43000000894 (spares) |
| The check was wrong, and [was replaced](changed-tests.md#the-simulations-checks-of-pools-and-spares) | 60000000218, 60000001129, 60000001255, 60000001327, 60000001466 and 60000001767 (a restore, traced in the first two), 60000001505 (a pause), 43000001177 and 43000001879 (a right doubt), 40000000319 (a warning), 8000002099 (it crashed) |
| The check of spares was **made weaker**, since an equal host that would slow the run now waits | 6000000882, 6000000937, 6000001004, 6000001467, 6000001514, 6000002433, 6000002446, 6000002535, 6000002568, 6000002594 |
| Still fail | 6000000466 and 6000001978 ([all relays fail](bugs/evictions-when-all-relays-fail.md)), 26924 and 30000004306 ([a successor cannot rule out its own cut](bugs/late-or-false-evictions.md)), 47000001429 ([two wrong hosts](bugs/two-wrong-hosts-end-a-sound-job.md)) |

**Those five pass at `bbf2f81a`.** A seed has other timings there, and the rules concerned are the same, as far as reading them shows. Only 26924 has failed on older code too.

Seed 47000000613 passes. At ff1f54a2 its worker died between its eviction for a wrong update and the next layout, where no second event is due. The check looked too late to see that, and 5f2b40c6 mended it.

## The storm's seeds, before release 0.4

**`make storm` does not pass, and has not run whole.** Of 21 runs with 4,015 faults, nine failed, all on evictions. All had the reference's bits and whole checkpoints, and finished. No process grew beyond its limits.
They ran on eight cores that other tests also used, at most two at a time, on a machine at a load of 43 to 160.

| code | passed | failed |
|---|---|---|
| d14d9341, edited during the runs | 0, 1, 3, 4, 5, 6, 7, 9, 1000 | 2, 8, 10, 11 |
| bb325293 | 2000 | 2001 |
| 05fb316f | 1002 | 8 |
| 0f61f3ce | 1003 | 10, 11, 2001 |

The first row ran at a niceness of 10, which switches off the priority of etcd, the coordinator and the heartbeats. Seed 1001 was interrupted, and 1004 to 1007 and 2002 to 2005 did not run.

| seed | finding |
|---|---|
| 2, and 2001 at bb325293 | The coordinator was lost with most hosts, and evictions were up to 0.6 s late. That resembles [the late election](bugs/election-outlasts-the-rest-of-a-deadline.md). In seed 2, a worker that had left was also evicted, after all who knew that were lost. |
| 8, twice | A cut-off coordinator trained on with its own worker, and was then lost. The other side had evicted that worker before, and [did not know of its new fault](bugs/worker-is-lost-with-all-who-knew-of-it.md). The seed failed before release 0.3 too. The first run also had a late, a false and a repeated eviction. |
| 10 and 11, in the first row | Half of the hosts or more lost power [together with etcd](bugs/evictions-need-etcd-in-a-failover.md). Their events came 2.2 and 2.9 s after the power was back. |
| 10 and 2001, at 0f61f3ce | [A death counted twice.](bugs/woken-coordinator-repeats-an-eviction.md) |
| 11, at 0f61f3ce | Twice, most hosts lost power together with etcd. Once, every host of the layout was lost or frozen, and the wait was 0.01 s over its limit. |

No storm ran at `bbf2f81a`, so nothing shows whether it has each of these. `make fuzz` did not run.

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
