# Chaos testing: a thousand faults against real processes

The simulation tests the state machines, but not TCP, etcd, Gloo or the operating system's scheduler. So `unbroken chaos` crashes, freezes, cuts off and slows real processes in network namespaces,
and `make storm` (the "storm") repeats that on three different jobs, both backends and many seeds. No storm has produced a wrong bit. Storms did find late evictions,
a hang, a coordinator crash, and processes that gained too many threads or file descriptors, and each section below gives the options and the fix. With its limits unchanged,
[the storm now passes](#the-storm-passes), typically with about 1,400 faults.

Everything below used six hosts and a 1 s deadline unless it says otherwise, on 8 to 20 cores that other work kept busy (load average 25 to 80 on 20 cores). So the times are on the high side.
The result files named `storm-*.txt`, and `benchmarks/race.py`, are at commit fae5830.

## How the faults are injected

**Network cuts.** Each host is a network namespace. The kernel that we had lacks netem and traffic control's drop action, and a
firewall is one more thing to install. So a central namespace acts as a router, and a cut is a `blackhole` rule from one address to
another. The namespaces have no names, and each is kept alive by a process that ends when the test does.

**Restarts.** A host that imports PyTorch again was back in the layout after 3.8-4.6 s. A host that is forked from a process
which has already imported it took 0.9-1.0 s (three restarts each). Forking is the default, and `--cold` is for measuring goodput.

**Slowdowns** stop the host for 5 ms in every 10. A busy loop would need a core for each host.

## What it found

No run had a wrong bit, a hang or a traceback. All three findings were about timing. The "claim" is the etcd entry that names the coordinator.

| finding | cause | fix |
|---|---|---|
| A worker that could send but not receive was evicted after 1.27 s. | TCP delivers its reports until it gives up on acknowledgements. | A report says when its worker last heard the coordinator, and the worker's silence counts from then. Such an eviction has since taken at most 0.90 s. |
| After a cut healed, a healthy worker was evicted as cut off from the one that had returned. | Their old connection was still in TCP's back-off. | In a new layout, a worker reconnects to a peer that has been silent. |
| When the coordinator's host was frozen or cut off, the run waited up to 3.63 s. | etcd grants no lease under 2 s. | A host that hears nothing marks the claim as doubted, and stands for election if the mark stays for 0.3 deadlines. |

For the first finding, we began with a fixed allowance for TCP's delay. That allowance is half of a 1 s deadline, so it had to be capped, and was then too short.
For the third, the coordinator could instead rewrite its claim several times a deadline. That would fill an etcd which nobody compacts,
so we did not try it. Doubting writes nothing while all is well. The median wait, with other faults overlapping:

| the coordinator's host is | with the lease alone | with doubting |
|---|---|---|
| frozen | 2.59 s (14 faults) | 1.18 s (44) |
| cut off | 2.61 s (13) | 1.90 s (38) |

At first, doubting gave the claim a new lease, which was too slow at the default deadline; see [changed-tests.md](changed-tests.md).

## Where the checks were wrong

- **The next fault hides a hang.** With a fault every 1.8 s, any eviction gets a stuck run moving again. So in some of the runs,
  the next fault waits until the run has completed a step (`--hold-after`). In the others, faults pile up.
- **A tolerance of 0.25 s hid the first finding** in three runs, whose longest waits were 1.13-1.20 s. The tolerance is 0.1 s now.
- **A cut-off coordinator evicts everybody and pauses,** and the other hosts receive those events once the cut heals. The check counted them as
  the end of a wait. It now ignores such events.
- **Two false alarms** in the first full storm (`benchmarks/results/storm-first.txt`). In seed 8 all six hosts were down or
  cut off at once. In seed 10 a loss of power took etcd and the coordinator but not the spared hosts, so nobody could be
  elected. A wait now ends when no host or no etcd is left. Checked again by that rule, none of that storm's 711 waits is late, and the
  3.63 s above still is.

## Result

With those checks, at a21d29a: 1,114 faults in 12 runs, six at a time, in 8.3 minutes on 8 cores, with no violation and no
hang (`benchmarks/results/storm-second.txt`). The longest wait was 0.91 s, or 2.94 s with a new coordinator. Of 130 long-lived
processes, none gained a thread or more than 3 descriptors.

## Again, with step repair, learners and interleaved schedules

| commit | faults | wrong bit, lost checkpoint or late eviction | hang | growth of a process beyond the limit |
|---|---|---|---|---|
| 5410126 | 1,018 in 19 runs | none | one | one worker, 10 descriptors (8 are allowed) |
| 59f556c | 1,025 in 17 runs | none | none | one worker, 16.3 MiB (16); one worker, 5 threads (2) |

**The hang.** A host that was cut off elected itself and paused. The others finished the run and left before it saw
their claim, so it waited for ever. A paused coordinator now asks the store every four deadlines whether the run has
finished. While reading the code for the descriptors' cause, we also found that a connection to a former pipeline neighbour was never closed.

## The growth

The growth check limits how much memory and how many threads and descriptors a long-lived process may gain. Three workers had failed it, and we have not changed its limits.
We ran their seeds (9, 13 and 14) and recorded, each second, every worker's threads by name, its descriptors by kind, and its memory by mapping. We found no leak. Each figure
rose in jumps, and each jump came with a new layout.

| | cause | fix | before | after |
|---|---|---|---|---|
| memory | The first time a worker held the last layer, it mapped 12.4 MiB more of `libtorch_cpu.so`, and its heap grew by two huge pages. That is 16.4 MiB, and it failed a worker only if it came late in its life. | The preflight records which code the layers run, and a worker maps all of it at its start (`agent/checking/preflight_runner/code_pages.py`). | a jump of 16.4 MiB | a jump of 4 MiB |
| threads | Each model chunk and each tied weight had a Gloo group, of five threads. | One group for all buckets with the same members. A group has only Gloo's socket thread and one for its calls. | 5, 10, 15 or 20 | 5, 7 or 9 |
| descriptors | Three for each peer, and for each Gloo group four, plus one per member. | Fewer groups. | | |

The library code is shared by all processes of a host, so mapping it early takes no memory, and the planner had counted most of it
already. In the images job, workers of different stages had differed by 45 MiB of code. That had not yet failed a storm.

Afterwards the three seeds passed, once each, with 214 faults on a machine with a load average of 50 to 170. The most
growth was 4.9 MiB, no thread and 5 descriptors. The seeds had passed just before the fixes too, so the smaller jumps are the real evidence.

**Wrong guesses.** We had blamed malloc for keeping freed memory, and meant to trim the heap. But three quarters of the jump were
code, and the rest came with the first GEMM, which took 12 kB without huge pages. `MADV_NOHUGEPAGE`
on the library changed nothing: the kernel that we had still mapped it 2 MiB at a time.

## The storm at 5688be7

At 5688be7, with the limits and seeds as before: 1,013 faults in 21 runs, in 8.3 minutes on 16 busy cores
(`benchmarks/results/storm-5688be7.txt`). No run had a wrong bit, a lost checkpoint, a late eviction, a hang or a traceback. The
longest wait was 0.89 s, or 2.87 s with a new coordinator. Of 161 long-lived processes, none gained more than 4.5 MiB or 2 threads.

**The storm still failed,** and we did not run it again. In seed 15 a worker gained 10 descriptors, where 8 are allowed.
Only one worker of that run lived for the 38 s that the check's message names. For the first half of its life it held two middle layers
under `zb-v`, which takes one Gloo group. Then, under `zb-h1`, it held one end of the tied weight, which takes a second group
of five or six members. The storm keeps no list of descriptors, so we counted them in that job with six workers and no faults:

| schedule | groups | descriptors at step 100 | at 200 | at 300 |
|---|---|---|---|---|
| `zb-v` | one | 42 to 45 | the same | the same |
| `zb-h1` | two | 54 | 54 | 54 |

So the change of layout accounts for it, and we found no leak. Two workers lived through all 144 s of that run, and passed the check.

### Only a data-parallel group forms a Gloo group

A weight that is tied across stages is now summed through ZeroMQ messages, whatever `--exchange` says. The worker had those
connections already, for the barrier before each all-reduce. The alternative was to sum the weight in each stage's Gloo group and then
across stages through ZeroMQ. That needs ZeroMQ too, and a second round, so we did not build it.

This is the same job with six workers and `--exchange torch`. Every run ended with the same hash.

| layout | descriptors before | after |
|---|---|---|
| one stage | 48 | 48 |
| two stages, `zb-v` | 42 to 45 | 42 to 45 |
| two stages, `zb-h1` | 54 | 45 |
| three stages, `zb-h1` | 44 to 51 | 44 |
| five stages, `zb-h1` | 30 to 38 | 30 to 38 |

The storm's three runs with a tied weight and Gloo then passed, at the first attempt and with the check unchanged:

| seed | faults | most descriptors that a worker gained | again at 3f20c61: faults | gained |
|---|---|---|---|---|
| 3 | 36 | none | 67 | none |
| 9 | 47 | 4 | 101 | 5.5 |
| 15 | 41 | 1 | 41 | none |

A seed fixes the faults but not the layouts, so the first table is the better evidence.

**The cost** on one machine is smaller than the noise of a busy machine. In five alternating pairs of runs with `zb-h1`, a step took 1.08 times as
long as before (0.59 to 1.38) in that job, and 0.92 times (0.79 to 1.15) at width 256. Between hosts ZeroMQ messages are encrypted, which
[about doubles](all-reduce-backends.md#the-all-reduce-alone) the CPU time of a large sum. We did not measure a large tied weight between hosts.

## With relays

| commit | faults, runs | wrong bits, lost checkpoints, late evictions, hangs | growth | results |
|---|---|---|---|---|
| 8cc9969 | 1,401, 32 | none | Seed 1000: 9 descriptors. The check was loosened for the next row, [and is restored](changed-tests.md#three-loosened-checks-are-restored). | `storm-8cc9969.txt` |
| 024e0e2 | 1,792, 23 | none | **Seed 1001: a worker gained 3 threads in 37 s, where 2 are allowed.** | `storm-024e0e2.txt` |

**So `make storm` still failed,** and we did not run it again. The failing run has twelve hosts and `--exchange torch`, and a new layout about every second.
No worker of that age was alone in its stage, so a move to another stage does not explain the growth. We suspect the threads of abandoned Gloo groups, which can wait for twelve
deadlines, but have not ruled out a leak. In both storms all runs without relays passed, seed 15 among them.

## Fewer threads and descriptors

We ran eight runs with relays on the old code (seeds 1000 and 1003 once; 1001, 1005 and 1007 twice), and recorded each second every process's threads by
name and descriptors by kind. **Three runs failed, all on a host that became a relay** (9 to 16 descriptors). No worker failed, and nothing
grew with time. So we could not reproduce the two failures of workers. The changes below fix every state that we found to be large enough to cause them.

| samples of all processes | before | after (seeds 1000 to 1007) |
|---|---|---|
| a worker's descriptors, seed 1000: median, most | 52, 73 | 42, 55 |
| the same with Gloo, odd seeds | 59, 90 | 51, 64 |
| a worker with Gloo has 8 threads. It had 11 or more in | 44 of 6,981 | 7 of 4,497 |
| an agent's descriptors | 22, 47 | 22, 28 |
| a relay's descriptors | included in the agent's | 23, 38 |

### Threads

In two states, a worker had three threads more than with one formed Gloo group.

| state | seen | now |
|---|---|---|
| A Gloo group forms, with a timer thread, while the previous one closes. | Often, for a moment. Once for 3 s unchanged, as in a frozen worker. | The thread that waits for the group enforces the timeout, so there is no timer thread. |
| A closed group [waits for its full timeout](abandoning-gloo.md) on a half-sent message, and our thread waits with it. | In none of 1,778 closes that we timed, of which the longest took 0.08 s. A test now provokes it. | Our thread exits. Gloo's two threads stay, and the end of the wait starts a thread that frees them. |

Either state could have failed seed 1001, and we cannot say which did. One Gloo device for a worker's whole life would save another thread. We did not
build it: its port would have to be opened again for each group, and we could no longer free a failed group's connections by dropping the device.

### A peer costs two descriptors

All connections to other hosts now leave from one ZeroMQ ROUTER socket (`comm/connections.py`). Before, each had its own socket, and so its own eventfd. Each connection keeps its own queue and
encryption, and is opened and closed independently. One connection for both directions would save one more descriptor. But both ends connect at the same moment, and messages must keep
their order while one of the two connections is dropped, so we did not build that.

- **The first version could abort a worker.** ZeroMQ fails an assertion if `disconnect` cuts a connection short in mid-message, and the connection then breaks before the next call
  on its socket. We found that by reading, and a test reproduces it. A connection that we close now gets two deadlines to finish or to break. The only case
  left is a connection that is still sending then, and breaks before the next ping. Nothing ever breaks a connection to a frozen process on the same host, so local peers keep their own sockets.
- **After a cut, a worker held up to 19 incoming connections from 11 hosts.** A peer that gives up during a cut cannot say so, and TCP's first keepalive probe came after 30 s. A listener now
  probes after one deadline, and gives up on a silent connection no sooner than before.
- **Speed** is the same within the noise of a busy machine. In ten alternating rounds of `benchmarks/race.py` on local-12, relative to the old code's `run`, the new code's speed was 1.01 (standard error 0.04). With a host
  for each worker, the old code's was 0.98 and the new code's 0.95 (0.05 each). The workers' other threads took 22 ms a step before and after, and 52 ms with separate hosts.

An independent review then sent messages of 1 to 60 MB over 60 Mbit/s links between network namespaces, with a deadline of 0.5 s. It killed, froze, cut off, reset and
disconnected the peers, and sent junk to their ports. It found two bugs that a socket for each peer did not show under the same random faults.

| | a socket for each peer | shared, at first | shared, now |
|---|---|---|---|
| the sender aborted, in random disconnections | 0 of 801 | 2 of 515 | 0 of 1,834 |
| the same, if it was paused just after a disconnection and the peer died | 4 of 15 | 13 of 15 | 0 of 75 |
| after junk, the port's next owner stayed out of reach | 0 of 101 | 8 of 174 | 0 of 584 |
| CPU µs a message, both ends, median of 3: 64 kB in one tensor, and in three | 210, 264 | 221, 270 | 221, 337 |
| the same in ms: 4 MB in one tensor, and in 100 | 10.4, 15.0 | 10.5, 15.2 | 10.4, 16.6 |

- **The abort needs a ZeroMQ message that is half taken from its queue.** One ZeroMQ message used to hold up to 4 MB of tensors, and now holds one frame. ZeroMQ takes that frame
  together with its header, unless the header crosses the end of an 8 kB batch. So the abort is rare, not impossible. Joining header and frame would copy every large message.
- **A new peer on a dead peer's port shared the dead peer's connection.** After junk, ZeroMQ at times neither reconnects nor refuses a send, on either kind of socket. Each peer now has its own connection.

### A relay is a process

An agent whose host became a relay permanently gained a thread and 5 descriptors, and one more for each connection, of which it had up to 15.

| option | result |
|---|---|
| Cheaper fixed sockets | It could save about 3. The connections alone were 10 or more in two of the five hosts that failed. |
| Every host listens from its start | That only raises the early peak, and leaves the connections. |
| **A process, as the coordinator is** | Built. It ends four deadlines after it was last listed or used, so all its resources are released. It took 5 and 10 MiB of its own in two samples. |

**This moves a relay's descriptors, and does not reduce them:** a machine still holds more while it relays. The storm checks the agent over its whole life, and
the relay separately, with the same limits. But like any process, a relay is checked only if it lives for 30 s, and in eight runs 20 of 179 did. A relay can now also die alone. Its
agent then warns and leaves relaying to other hosts, and nobody is evicted.

**Wrong guess.** We had attributed the threads to abandoned groups, and the descriptors to the number of peers. An abandoned group never showed up, and every failure was a relay's.

## The storm passes

The storm ran with its limits, timing and seeds unchanged, on 12 cores of a busy machine. These are all the runs since the changes above.

| commit | faults, runs | violations, hangs or growth | most growth: MiB, threads, descriptors | results |
|---|---|---|---|---|
| just before 935c6fb, only the runs with relays, sampled as above | 500, 8 | none | 4.3, 0, 2 | |
| ed4d261, `make storm` | 1,411, 32 | none | 6.9, 2, 3 | `storm-ed4d261.txt` |
| 9664dd3, only the runs with relays | 422, 8 | none | 6.2, 0, 2.5 | `storm-relays-9664dd3.txt` |
| c324267, `make storm` on 16 cores | 1,379, 38 | none | 7.1, 0, 5 | `storm-c324267.txt` |
| e2b9664, `make storm` on 14 cores | 1,387, 38 | none | 6.2, 0, 3 | `storm-e2b9664.txt` |
| cbd48c0, `make storm` on 15 cores | 1,423, 33 | none | 7.0, 0, 4 | `storm-cbd48c0.txt` |
| 098c823, `make storm` on 15 cores | 1,386, 39 | none | 6.3, 0, 3 | `storm-098c823.txt` |
| **5ff0f6b**, six runs at once on 17 cores | 3,144, 26 | one traceback, see below | 3.0, 0, 3 | `storm.txt` at fae5830 |

The last storm was on a slower machine, whose other cores were busy, so each run lasted longer and met more faults. Runs that started in its last four minutes had the fix below.

## A repair with too few workers

In seed 2000 the coordinator crashed with a traceback, and its successor finished the run with the right bits. A two-way pipeline of four stages has two data-parallel groups.
A step repair needed only one survivor in each, so it made a layout with fewer workers than `--stages`. When no other worker was ready, the planner was then asked
for a layout of no workers. Such a repair is now declined (ac5f757), and `tests/plan/test_plans.py` has the case. Seed 2000 then passed, with 77 faults.
The simulation could not find this, since it never asks for more than three stages.

## Still open

- With a 1 s deadline, replacing a frozen or cut-off coordinator takes longer than the deadline. With a deadline under 5 s the check
  allows the length of etcd's lease on top, and reports that wait separately.
- In the first storm, one healthy worker was still evicted just after a cut healed, and two reported too late to a new coordinator.
  Each was back within 0.2 s.
- Growth is watched for under five minutes, which would miss a slow leak.
- A worker needs two descriptors for each peer on another host, and its Gloo group needs two threads, four descriptors and one more per member. A worker that is alone in its
  stage for the first half of its life, and in a group of six at the end, would still fail the check with no leak. So would a worker with two
  closed Gloo groups that wait for their timeouts at once. The storm at ed4d261 had a worker at the limit of two threads.
