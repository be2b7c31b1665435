# Tests that do not race

Three times a last batch of work failed CI on a test that it had not broken. About 1,500 of 7,000 tests use a process, a socket or a sleep, so mending them one by one could not end that.
The races that we had mended had three causes: the run passed a point before its test had set the trap, measured times led to another layout, or load made a healthy worker silent.
Each now has one remedy in the harness. The product did not change, and neither did any assertion, limit, seed or length of a fault.

## The run waits for its test

`tests/support/waiting.py` has the rule: a worker loads the job or begins a step only after its test has looked for something in vain.

| option | verdict |
|---|---|
| Each test grants steps, as `Trial.gate` does | It needs an edit of 115 tests, and most cannot know how many steps a recovery takes. |
| The gate is open while the test is inside a wait | A test that wakes late lets the run go on for as long. |
| **Each failed look admits the workers that had arrived before it** | Chosen. The run gets at most one step beyond what the test waited for, and only seven sleeps and loops had to change. |

The steps still get slower towards the end, since a wait for a deadline would otherwise use them all up.

## Passes take declared times

The profile, the votes and offloading already read one clock, `Device.mark`. `tests/jobs/declared_times.py` replaces it by one that each pass advances, and a trap's sleep by its stated length.
Three preflights of `trapped.py` had measured 143 to 257 µs for the same forward pass, and disagreed on whether the backward pass may be split.
The tests of balancing, offloading and traces keep the real clock, and so does every run outside a `Trial`. We lose the layouts that noise used to choose by chance. The simulation draws those from seeds.

## Tests of the wall clock find a free core

A worker is suspected after 0.35 s of silence, so the question is how long a host waits for a core when it wakes.
Linux shares a core among sessions first. A host's weight is spread over all the cores that its threads use, so one busy process with its own session outweighs it on each.
These are the steps of three workers on four cores, beside four busy processes. Each row is one run of 40 steps, or two, on a shared machine.

| the busy processes | median step | longest |
|---|---|---|
| none | 33 and 31 ms | 58 and 57 ms |
| in one session, as xdist's workers were | 88 ms | 192 ms |
| each in its own session | 182 ms | 467 ms |
| each in its own session, with nice 10 | 79 ms | 270 ms |
| **each in its own session with nice 19, as `SCHED_IDLE`** | **28 and 31 ms** | **53 and 50 ms** |

So five tests run for every eight cores, as before, and use about half of them. The simulation, a fifth of the suite's time, runs beside them in the last way (`tests/support/suite/priority.py`).
Other tests that only compute do not, since the preflight samples for a fixed time. The longest tests start first, by the times in `tests/record.tsv`.

- **Our first version made things worse.** It gave every worker of xdist a session, and lowered only the weight of short tests. The long ones all start first, so steps took over a second, and two tests failed.
- **Pinning each test to two cores** was not built. It leaves half of the machine idle, and the product changes its behaviour with the number of cores that it sees.
- **A clock for the failure detector that the test drives** was not built. It would make the bounds exact, but no test would then show that real processes meet a real deadline. So a machine that other programs fill can still fail a test.

## What else differed between runs

With `CI=true`, Hypothesis tries other examples than without, so a run that passed said little about CI. It now always tries CI's.

## `make quick`

A marker on 5,000 tests would be a list that somebody has to keep. So a hook watches for processes, sockets and sleeps, and a run writes the record. A new test is tried, and left out at its first such deed.

## Where the time goes

Of about 24,000 core-seconds at bbf2f81a, xdist's own workers took 5,800, training workers 4,300, the fork servers' imports 4,100 and `reference` 2,300, mostly for its imports too.
Forking commands from a warm process could save a quarter. We left them cold, since each would then have the same hash seed and addresses, and those differences are part of what the tests compare.

## Planted bugs

The tests that plant bugs are unchanged. We also planted six by hand, and ran one test of real processes for each.

| bug | with the gate and declared times | before |
|---|---|---|
| No step is repaired; a repair always seems too slow; a worker does not hash its state again; eviction after 0.3 deadlines | caught | not run |
| The coordinator evicts after 1.1 deadlines | missed by the test of a frozen worker | missed too |
| Quotas never change | missed by `test_balance.py` | missed too |

## Every run

All were on one machine of 32 cores, while other work kept it busy, unless a row says otherwise.

| code | tests | result |
|---|---|---|
| bbf2f81a | all | 1 of 6,957 failed, in 30 minutes. A step was repaired with no fault, probably after a false suspicion. |
| the gate and declared times | 94 and then 104 trials, three at once on four cores | All passed. Two other files could not be imported, which was our mistake. |
| 5fad775e, the first scheduler | all | 14 failed, in 23 minutes. Two were starved, as above. Seven, and the two files again, were our mistakes in imports and flags. Five came from other changes. |
| 9603830a | `make quick`, with three workers | 6 of 5,277 failed, all from another change. It took 421 s, so 16 workers should need about 100 s. |
| 9603830a | the 606 short tests of processes and sockets, three at once on four cores beside two busy processes | One failed, from another change. |
| 78901410 | ten trials that had failed or that bound a time, in the same way | All passed. |
| 4fa18665 | 119 tests of 5 to 13 s with real processes, three at once on four cores | All passed. |
| b784f6c4 | all | 14 failed, all from new changes. |
| de4b272b | all | Passed, in 24 minutes with the set-up. |
| d14d9341 | all, twice, with nothing else running | Passed, in 25 minutes here and in 22 on the CI server. |
| 54487615 | all, for 13 minutes beside 16 busy processes and other work, at a load of up to 197 | 5 of 8,273 failed, in 32 minutes. Four came from a change to the planner, which we reverted. One [was a race](changed-tests.md#a-restore-that-depended-on-the-election), like the second below. |
| 481213b5 | all, at a load of up to 150 | 11 of 8,681 failed, in 32 minutes. Ten were mended, and one was starved. |
| 77f5fae7 | all, at a load of about 80 | 5 of 8,925 failed, in 25 minutes. Three were new bugs: a spot check that [excused an inexact data set](example-pins.md), a process that kept every cut layer that it had built, and an overflow. One was a private name. One was [probably a clock's reading](bugs/short-clock-reading-is-a-setting.md). |
| bda01376 | all, with nothing else running, and ended early | One [fault test failed](bugs/woken-host-once-did-not-rejoin.md). |
| 1836fba4 | all, ended early | One of the two plain PyTorch ranks that write a checkpoint for `test_dcp.py` aborted, probably in Gloo's teardown. They now leave after a barrier. |
| 4148adbd | all, twice, with nothing else running | Passed, in 25 minutes here and on the CI server. Of the shuffled orders, 503522 passed but for one test of the docs, 640217's quick tests passed, and 861211's simulation was ended at 72% without a failure. |
| 55918ffd | all, at a load of about 100 | 16 of 9,360 failed, in 28 minutes. 15 came from new changes. One was by chance: [an empty worker had grown](#an-empty-workers-size) to its test's limit. |
| 738f8440 | all, at a load of about 50 | 5 of 9,385 failed, in 21 minutes. All were known from the run before, and their fixes had come too late for this one. |
| after `964d2d84` | the quick tests, shuffled by 771203 | 1 of 5,016 failed. An earlier test had compiled something, which ends the sharing of replays in that process. The tests of sharing now undo that. The simulation passed in that order, and the quick tests then passed in that of 418356. |
| d865b719 | all, with nothing else running | The test against unpickling failed, since a new function's name ended as those of PyTorch's do that unpickle. The function was renamed. |

So the process tests have passed three times running, but not yet beside 16 busy processes.

## An empty worker's size

Two tests allow an empty worker 311 MiB. Our own modules take 20 MiB of that, and their growth had brought it from 310 or 311 at `4148adbd` to 311 or 312. The limits stay.

| tried | MiB | verdict |
|---|---|---|
| Forget the sources that PyTorch has read, after all imports. | 310 to 312 | The freed blocks stay in the process. |
| Import the coordinator only when a host stands for election. | 307 or 308 | Each failover would need the disk, which may be the mount that has just hung. |
| **Import PyTorch first, and collect its garbage before our own imports.** | 308 or 309 | Taken. Our objects fill the gaps. The imports took 4.0, 2.8 and 3.7 s of CPU before and 4.0, 3.7 and 3.8 s after, on a machine too busy to tell them apart. |

## Two failures of the merged code

| run | failure | cause | change |
|---|---|---|---|
| `d9bdfa6b` | The fuzzer of corrupted files hung. | A real bug, which `bbf2f81a` has too: `verify` made a list as long as a count in `run.json`. | It stops at the first missing file. |
| `302e5f2d` | The chaos test of `--device cuda` saw no restore. | The test was wrong: it assumed a checkpoint before the power cut at 7 s. | The faults are the same. It demands that restore if a checkpoint came first, and always makes one of its own afterwards. |

The first of those runs also failed a test that counts the survey's passes: see [changed-tests.md](changed-tests.md).
