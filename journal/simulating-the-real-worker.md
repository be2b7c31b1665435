# Simulating the real worker

The simulation ran the real coordinator, but had its own copy of the worker, which had to follow every change by hand. A bug in
the real worker could not show in it. The options were to keep the copy, to rewrite the worker as generators, or to run its blocking
code on threads or on greenlets. We chose greenlets. The real trainer, all-reduce and checkpoint writer now run in every seed. The
same faults occur and the same paths are reached as before, and a run takes 1.7 times the processor time.

## The problem

At fae5830, `trainer.py`, `seat.py`, `seating.py` and `writer.py` in `tests/simulation/` mirrored the worker in 678 lines. Five
planted bugs depended on the copy, so they proved nothing about the real code. The copy had also drifted: it had no all-reduce hops, no
messages in an evaluation, and no store watchdog, and every builder gave a tied weight the same value.

## Options

The worker's code blocks: it waits in `Transport.wait`, on a condition, or for the store. Simulated time has to pass meanwhile.

| option | why, or why not |
|---|---|
| Keep the copy | Fastest, but it tests the copy. |
| Write the worker as generators or coroutines | Every function down to the transport would need `yield from`, and the training step would no longer read like PyTorch code. |
| Real threads, one running at a time | It needs no library. But a run of 1,000 workers has 3,000 threads, and every switch goes through the kernel. |
| Stop the code with an exception, and replay it from its start | The simulated store did this for the checkpoint catalog. It needs code without side effects, which a trainer is not. |
| **One greenlet per thread** | The code stays as it is, and switches happen only where a stand-in waits, so a seed still repeats its run. |

Only the greenlets were built. They also replaced the store's replay, so there is one mechanism.

## What is real now

| real | stand-in |
|---|---|
| `Trainer`, `train_step`, `StageRuntime`, `Attempt`, `Router`, `PipelineEvaluation` | `Model`, `Step`, `Bucket`, `Evaluation` and the device, in `arithmetic.py` and `instrumented.py` |
| `Replica`, `LayoutLoader`, `StateTransfer`, `UpdateLog` | the transport |
| `ZeroMQBackend` and its `AllReduce`, hop by hop | threads and clocks, in `system.py` |
| `Writer`, `CheckpointReader`, `StoreWatchdog`, `CancellableStore`, safetensors shards | the store |

A stand-in tensor is a PyTorch tensor with one integer in it. So the code that hashes, copies, sums and serializes tensors needed no seam.
The production code gained three: `Numerics`, which names the classes that compute, `System`, which gives threads and a clock,
and the `runtime` field of `Trainer`. With that field the simulation passes a subclass of `StageRuntime` that adds failpoints and checks.

In 132 seeds, coverage.py found 94 to 100% of the statements executed in each of those files of `worker/`, in `checkpoint/writer.py`,
and 93% in `comm/all_reduce.py`, which leaves out the bit packing.

**Still not real:** the loop of the worker's network thread, which polls real sockets and pipes; the call timer; spot checks; the
torch.distributed backend; and the layers' measured times, so calibration never changes the profile.

## Seeds became scripts first

The change alters what every seed does. So each seed that a test named, because it had once found a bug, first became a script:
a run in which the test injects each fault at a moment that it waits for (`script.py`). Each script runs with three seeds for its
latencies, and must fail when its fix is taken out. We checked twelve seeds each. [changed-tests.md](changed-tests.md#the-simulation-runs-the-real-worker) lists them.

Several of the old seeds had already gone stale. Seed 6000001034 had been a coordinator's death beside a frozen relay, and at 2b9c081 it had neither
fault. Seed 10000022022, a known failure, passed by then, although its bug is still there. It and 10000021989 are now strict `xfail` scripts.

## The same faults, and the same paths

The same 2,480 seeds from every range of `make simulate`, with fewer than 100 workers each:

| | with the copy | with the real worker |
|---|---|---|
| kinds of fault injected | 79 | 79 |
| faults injected | 12,640 | 12,594 |
| failpoints hit, at all 14 points | 2,438 | 2,540 |
| steps | 28,092 | 28,432 |
| repairs, and repairs of a repair | 2,484 and 417 | 2,518 and 415 |
| restores | 1,225 | 1,194 |
| offloaded micro-batches | 10,215 | 10,116 |
| updates applied by learners | 1,769 | 1,777 |
| different paths reached | 222 | 221 |
| simulated events | 10.8 million | 11.8 million |
| runs per core-second | 6.9 | 4.2 |

Two paths that had occurred once each did not recur, and one new one occurred twice. One count moved by more than chance: loads are abandoned in
260 runs instead of 203, since a new command now interrupts the building of layers, as it does in a real worker.

The two versions were timed side by side on six cores of a busy machine. The factor was 1.7 over the whole sample and 1.9 over its largest range. Timed one
after the other it was 2.3, but the load on the machine had changed in between. The profile is flat: the real all-reduce takes 9% of the time, and the real
pass scheduler 7%.

## What the seeds found

| commit | seeds | violations |
|---|---|---|
| 8230e1e | 9,200: 0 to 3,999, and the first 300 to 1,000 of every other range | one of `unreported`, in seed 22000000212 |
| 7d9f56a | 4,000 to 15,999, in 8 minutes on 6 cores | one of `healthy`, in seed 9783 |
| f4d880b, with both fixes | 8,150: 16,000 to 18,499, and 150 to 1,500 of every other range | none |
| d003434 | all 120,500 of `make simulate`, in about 11 minutes on 80 cores | one of `healthy`, in seed 6000001674 |
| 51d2a38, with that fix | the same | none |
| d5da3ac, which extends the wait of seed 9783 only once | the same | none |

**Seed 22000000212 found a bug in the coordinator.** A worker raised an error, so the next layout left it out. The coordinator died before
that layout took effect, and then the worker died too. The successor inherited the new layout, and never reported the eviction, although the last `layout`
event had listed the worker. An `Assign` now names the live workers that it drops among its suspects. The bug is older than this change, which only dealt
the seeds anew. If the successor also drops that worker, and dies at the same point, the report can still be lost.

**Seed 9783 found a false eviction.** Two workers were slow to find a coordinator, so its command listed them as awaited. It died during that step. Its
successor had the layout's own workers within 43 ms of its election, and evicted the two at once, although they were healthy. An inherited awaited worker now
gets the 0.7 s that a live host may need to find a coordinator. This bug is older than the change too, and one test had required the immediate eviction.

**Seed 6000001674 found another.** A coordinator was frozen for 1.5 s, during which a silent worker reported again. On waking it counted 0.5 s of its own freeze as that worker's
silence, and evicted the worker before it had read the report. Those seconds now count only from the next check, after the waiting reports have been read.

## Wrong guesses

- We expected the real all-reduce to be too slow, and planned a stand-in behind the backend's interface. It was not needed.
- We expected the real worker to disagree with its copy at once. It passed every check in the first 2,480 seeds.
- We first made the trace's clock a seam, for the times of passes. The device layer already gave one.
- Three scripts failed without their fix for only some latencies, because a worker started late or a heartbeat had just passed. Scripts now start all
  workers at once, and those with relays wait for a heartbeat's answer before they freeze a relay.

## Renamed

The checks `saves`, `room` and `balance` are now `checkpoints`, `capacity` and `checksum`. `tests/simulation/__init__.py` has a map of the files.
