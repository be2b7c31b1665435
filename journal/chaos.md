# Chaos: a thousand faults against real processes

The simulation drives the state machines, but not TCP, etcd, Gloo or the scheduler. `unbroken chaos` drives them all, and
`make storm` repeats it on three unlike jobs, both exchanges and many seeds. Everything below used six hosts and a 1 s
deadline, on 8 to 20 cores that other work kept busy (load average 25 to 80 on 20 cores). So the times are on the high side.
The newest result is [at the end](#the-storm-passes).

## How the faults are made

**Cuts.** Each host is a network namespace. The kernel that we had lacks netem and traffic control's drop action, and a
firewall is one more thing to install. So the hub is a router, and a cut is a `blackhole` rule from one address to
another. No namespace has a name, and each is held by a process that ends with ours.

**Returns.** A host that imports PyTorch anew was back in the layout after 3.8-4.6 s. One that is forked from a process
which has imported it took 0.9-1.0 s (three returns each). Forking is the default, and `--cold` is for measuring goodput.

**Slowdowns** stop the host for 5 ms in every 10. A busy loop would need a core for each host.

## What it found

No run had a wrong bit, a hang or a traceback. All three findings were about time.

| finding | cause | fix |
|---|---|---|
| A worker that could send but not receive was evicted after 1.27 s. | TCP delivers its reports until it gives up on acknowledgements. | A report says when its worker last heard the coordinator, and counts from then. At most 0.90 s since. |
| After a cut healed, a healthy worker was evicted as cut off from the one that had returned. | Their old connection was still in TCP's back-off. | A new layout dials a quiet peer anew. |
| When the coordinator's host was frozen or cut off, the run waited up to 3.63 s. | etcd grants no lease under 2 s. | A host that hears nothing marks the claim as doubted, and stands if the mark stays for 0.3 deadlines. |

For the first, a fixed allowance for TCP came first. It is half of a 1 s deadline, so it had to be capped, and then fell short.
For the third, the coordinator could rewrite its claim several times a deadline. That fills an etcd which nobody compacts,
so we did not try it. A doubt writes nothing while all is well. The median wait, with other faults overlapping:

| the coordinator's host is | with the lease alone | with doubts |
|---|---|---|
| frozen | 2.59 s (14 faults) | 1.18 s (44) |
| cut off | 2.61 s (13) | 1.90 s (38) |

At first a doubt gave the claim a new lease, which was too slow at the default deadline; see [changed-tests.md](changed-tests.md).

## Where the checks were wrong

- **The next fault hides a hang.** With a fault every 1.8 s, any eviction shakes a stuck run free. So in some of the runs,
  faults wait until the run has stepped again (`--hold-after`). In the others they pile up.
- **A grace of 0.25 s hid the first finding** in three runs, whose longest waits were 1.13-1.20 s. It is 0.1 s now.
- **A cut-off coordinator evicts everybody and pauses,** and the others hear of it once the cut heals. That counted as
  the end of a wait. Such events are now left out.
- **Two false alarms** in the first full storm (`benchmarks/results/storm-first.txt`). In seed 8 all six hosts were down or
  cut off at once. In seed 10 a loss of power took etcd and the coordinator but not the spared hosts, so nobody could be
  elected. A wait now ends when no host or no etcd is left. Judged again, none of that storm's 711 waits is late, and the
  3.63 s above still is.

## Result

With those checks, at a21d29a: 1,114 faults in 12 runs, six at a time, in 8.3 minutes on 8 cores, with no violation and no
hang (`benchmarks/results/storm-second.txt`). The longest wait was 0.91 s, or 2.94 s with a new coordinator. Of 130 long-lived
processes, none gained a thread or more than 3 descriptors.

## Again, with repairs, pupils and interleaving

| commit | faults | wrong bit, lost save or late eviction | hang | growth beyond the limit |
|---|---|---|---|---|
| 5410126 | 1,018 in 19 runs | none | one | one worker, 10 descriptors (8 are allowed) |
| 59f556c | 1,025 in 17 runs | none | none | one worker, 16.3 MiB (16); one worker, 5 threads (2) |

**The hang.** A host that was cut off elected itself and paused. The others finished the run and left before it saw
their claim, so it waited for ever. A paused coordinator now asks the store every four deadlines whether the run has
finished. Reading for the descriptors, we also found that a connection to a former neighbour was never closed.

## The growth

Three workers had failed the growth check, whose limits we have not changed. We ran their seeds (9, 13 and 14) and noted, each
second, every worker's threads by name, its descriptors by kind, and its memory by mapping. We found no leak. Each figure
moved in steps, and each step came with a layout.

| | cause | fix | before | after |
|---|---|---|---|---|
| memory | The first time a worker held the last layer, it mapped 12.4 MiB more of `libtorch_cpu.so`, and its heap grew by two huge pages. That is 16.4 MiB, and it failed a worker only if it came late in its life. | The survey notes which code the layers run, and a worker maps all of it at its start (`host/code.py`). | a step of 16.4 MiB | a step of 4 MiB |
| threads | Each span and each tied weight had a Gloo group, of five threads. | One group for all buckets with the same members. A group has only Gloo's socket thread and one for its calls. | 5, 10, 15 or 20 | 5, 7 or 9 |
| descriptors | Three for each peer, and for each group four and one a member. | Fewer groups. | | |

The code is shared by all processes of a host, so mapping it early takes no memory, and the planner had counted most of it
already. In the images job, workers of different stages had differed by 45 MiB of code. That had not yet failed a storm.

Afterwards the three seeds passed, once each, with 214 faults on a machine with a load average of 50 to 170. The most
growth was 4.9 MiB, no thread and 5 descriptors. They had passed just before the fixes too, so the steps are the evidence.

**Wrong guesses.** We had blamed malloc for keeping freed memory, and meant to trim the heap. But three quarters of the step were
code, and the rest came with the first product of two matrices, which took 12 kB without huge pages. `MADV_NOHUGEPAGE`
on the library changed nothing: the kernel that we had still mapped it 2 MiB at a time.

## The storm at 5688be7

At 5688be7, with the limits and seeds as before: 1,013 faults in 21 runs, in 8.3 minutes on 16 busy cores
(`benchmarks/results/storm-5688be7.txt`). No run had a wrong bit, a lost save, a late eviction, a hang or a traceback. The
longest wait was 0.89 s, or 2.87 s with a new coordinator. Of 161 long-lived processes, none gained more than 4.5 MiB or 2 threads.

**The storm still failed,** and we did not run it again. In seed 15 a worker gained 10 descriptors, where 8 are allowed.
Only one worker of that run lived for the 38 s that the check names. For the first half of its life it held two middle layers
under `zb-v`, which takes one Gloo group. Then, under `zb-h1`, it held one end of the tied weight, which takes a second group
of five or six members. The storm keeps no list of descriptors, so we counted them in that job with six workers and no faults:

| schedule | groups | descriptors at step 100 | at 200 | at 300 |
|---|---|---|---|---|
| `zb-v` | one | 42 to 45 | the same | the same |
| `zb-h1` | two | 54 | 54 | 54 |

So the change of layout accounts for it, and we found no leak. Two workers lived through all 144 s of that run, and passed.

### Only a pool forms groups

A weight that is tied across stages is now summed by letters, whatever `--exchange` says. The worker had those
connections already, for the barrier before each all-reduce. The other way was to sum it in each pool's group and then
across stages by letters. That needs letters too, and a second round, so we did not build it.

The same job with six workers and `--exchange torch`, and the same hash in every run:

| layout | descriptors before | after |
|---|---|---|
| one stage | 48 | 48 |
| two stages, `zb-v` | 42 to 45 | 42 to 45 |
| two stages, `zb-h1` | 54 | 45 |
| three stages, `zb-h1` | 44 to 51 | 44 |
| five stages, `zb-h1` | 30 to 38 | 30 to 38 |

The storm's three runs with a tied weight and Gloo then passed, at the first try and with the check unchanged:

| seed | faults | most descriptors that a worker gained | again at 3f20c61: faults | gained |
|---|---|---|---|---|
| 3 | 36 | none | 67 | none |
| 9 | 47 | 4 | 101 | 5.5 |
| 15 | 41 | 1 | 41 | none |

A seed fixes the faults but not the layouts, so the first table is the better evidence.

**The cost** on one machine is below the noise of a busy one. In five alternating pairs with `zb-h1`, a step took 1.08 times as
long as before (0.59 to 1.38) in that job, and 0.92 times (0.79 to 1.15) at width 256. Between hosts letters are encrypted, which
[about doubles](exchange.md#the-exchange-alone) the CPU time of a large sum. We did not measure a large tied weight there.

## With relays

| commit | faults, runs | wrong bits, lost saves, late evictions, hangs | growth | results |
|---|---|---|---|---|
| 8cc9969 | 1,401, 32 | none | Seed 1000: 9 descriptors. The check was eased for the next row, [and is restored](changed-tests.md#three-easings-are-undone). | `storm-8cc9969.txt` |
| 024e0e2 | 1,792, 23 | none | **Seed 1001: a worker gained 3 threads in 37 s, where 2 are allowed.** | `storm-024e0e2.txt` |

**So `make storm` still failed,** and we did not run it again. That run has twelve hosts and `--exchange torch`, and a new layout about every second.
No worker of that age was alone in its stage, so a change of place does not explain it. We suspect the threads of abandoned Gloo groups, which can wait for twelve
deadlines, but have not ruled out a leak. In both storms all runs without relays passed, seed 15 among them.

## Holding less

We played eight runs with relays on the old code (seed 1000, 1003 once; 1001, 1005, 1007 twice), and noted each second every process's threads by
name and descriptors by kind. **Three failed, all on a host that became a relay** (9 to 16 descriptors). No worker failed, and nothing
grew with time. So the two failures of workers did not come back, and what follows mends every state that we found to be as large.

| samples of all processes | before | after (seeds 1000 to 1007) |
|---|---|---|
| a worker's descriptors, seed 1000: median, most | 52, 73 | 42, 55 |
| the same with Gloo, odd seeds | 59, 90 | 51, 64 |
| a worker with Gloo has 8 threads. It had 11 or more in | 44 of 6,981 | 7 of 4,497 |
| a host's descriptors | 22, 47 | 22, 28 |
| a relay's | in the host's | 23, 38 |

### Threads

Two states had three threads more than a formed group.

| state | seen | now |
|---|---|---|
| A group forms, with a timer, while the last one ends. | Often, for a moment. Once for 3 s unchanged, as in a frozen worker. | Whoever waits for the group keeps the time, so there is no timer. |
| An ended group [waits out its patience](abandoning-gloo.md) on a half-sent message, and our thread waits with it. | In none of 1,778 closes that we timed, of which the longest took 0.08 s. A test now brings it about. | Our thread leaves. Gloo's two stay, and the end of the wait starts a thread that frees them. |

Either could have failed seed 1001, and we cannot say which did. One Gloo device for a worker's whole life would save another thread. We did not
build it: its port would have to be opened again for each group, and we could no longer free a failed group's connections by dropping the device.

### A peer costs two descriptors

All connections to other hosts now leave from one ROUTER socket (`worker/outbox.py`), where each had a socket, and so an eventfd. Each keeps its own queue and
its encryption, and is dialled and hung up by itself. One connection for both directions would save one more. But both ends dial at the same moment, and letters must keep
their order while one gives way, so we did not build that.

- **The first version could abort a worker.** ZeroMQ fails an assertion if a connection breaks after `disconnect` cut it short in mid-message, and before the next call
  on its socket. We found that by reading, and a test repeats it. A connection that is hung up now gets two deadlines to finish or to break, which
  leaves only one that is still sending then and breaks within the next ping. Nothing breaks a connection to a frozen process on the same host, so those keep their own sockets.
- **After a cut, a worker held up to 19 incoming connections from 11 hosts.** A dialler that gives up cannot say so, and TCP first asked after 30 s. A listener now
  asks after a deadline, and gives up on silence no sooner than before.
- **Speed** is the same within the noise of a busy machine. In ten turns of `benchmarks/race.py desk`, against the old code's `run`, the new was 1.01 (standard error 0.04). With a host
  for each worker, the old was 0.98 and the new 0.95 (0.05 each). The workers' other threads took 22 ms a step before and after, and 52 ms with hosts.

An independent review then sent letters of 1 to 60 MB over 60 Mbit/s links between network namespaces, with a deadline of 0.5 s. It killed, froze, cut, reset and
hung up on the peers, and put junk on their ports. It found two bugs that a socket for each peer did not show under the same random faults.

| | a socket each | shared, at first | shared, now |
|---|---|---|---|
| the sender aborted, in random hang-ups | 0 of 801 | 2 of 515 | 0 of 1,834 |
| the same, if it was paused just after a hang-up and the peer died | 4 of 15 | 13 of 15 | 0 of 75 |
| after junk, the port's next owner stayed out of reach | 0 of 101 | 8 of 174 | 0 of 584 |
| CPU µs a letter, both ends, median of 3: 64 kB in one tensor, and in three | 210, 264 | 221, 270 | 221, 337 |
| the same in ms: 4 MB in one tensor, and in 100 | 10.4, 15.0 | 10.5, 15.2 | 10.4, 16.6 |

- **The abort needs a message that is half taken from its queue.** A piece of a letter held up to 4 MB of tensors, and now holds one frame. ZeroMQ takes that
  together with its head, unless the head crosses the end of an 8 kB batch. So the abort is rare, not impossible. Joining head and frame would copy every large letter.
- **A peer on a dead one's port shared its connection.** After junk, ZeroMQ at times neither dials again nor refuses a send, on either kind of socket. Each peer now has its own.

### A relay is a process

A host that became a relay gained a thread and 5 descriptors for good, and one more for each connection, of which it had up to 15.

| option | |
|---|---|
| Cheaper fixed sockets | It could save about 3. The connections alone were 10 or more in two of the five hosts that failed. |
| Every host listens from its start | That only raises the early peak, and leaves the connections. |
| **A process, as the coordinator is** | Built. It ends four deadlines after it was last listed or used, so all of it is given back. It took 5 and 10 MiB of its own in two samples. |

**This moves a relay's descriptors, and does not make them fewer:** a machine still holds more while it relays. The storm judges the host over its whole life, and
the relay by itself, with the same limits. But like any process, a relay is judged only if it lives for 30 s, and in eight runs 20 of 179 did. A relay can now also die alone. Its
host then warns and leaves relaying to others, and nobody is evicted.

**Wrong guess.** We had put the threads down to abandoned groups, and thought the descriptors a matter of peers. The first never showed, and every failure was a relay's.

## The storm passes

With its limits, timing and seeds unchanged, on 12 cores of a busy machine. These are all the runs since the changes above.

| commit | faults, runs | violations, hangs or growth | most growth: MiB, threads, descriptors | results |
|---|---|---|---|---|
| just before 935c6fb, only the runs with relays, sampled as above | 500, 8 | none | 4.3, 0, 2 | |
| ed4d261, `make storm` | 1,411, 32 | none | 6.9, 2, 3 | `storm-ed4d261.txt` |
| 9664dd3, only the runs with relays | 422, 8 | none | 6.2, 0, 2.5 | `storm-relays-9664dd3.txt` |
| c324267, `make storm` on 16 cores | 1,379, 38 | none | 7.1, 0, 5 | `storm-c324267.txt` |
| e2b9664, `make storm` on 14 cores | 1,387, 38 | none | 6.2, 0, 3 | `storm-e2b9664.txt` |
| cbd48c0, `make storm` on 15 cores | 1,423, 33 | none | 7.0, 0, 4 | `storm-cbd48c0.txt` |
| 098c823, `make storm` on 15 cores | 1,386, 39 | none | 6.3, 0, 3 | `storm-098c823.txt` |
| **5ff0f6b**, six runs at once on 17 cores | 3,144, 26 | one traceback, see below | 3.0, 0, 3 | `storm.txt` |

The last was on a slower machine, whose other cores were busy, so each run lasted longer and met more faults. Runs that started in its last four minutes had the fix below.

## A repair with too few workers

In seed 2000 the coordinator crashed, and its successor finished the run with the right bits. A two-way pipeline of four stages has two pools.
A repair needed only one survivor in each, so it laid out fewer workers than `--stages`. When no other worker was ready, the planner was asked
for a layout of nobody. Such a repair is now declined (ac5f757), and `test_plans.py` has the case. Seed 2000 then passed, with 77 faults.
The simulation could not find this, since it never asks for more than three stages.

## Still open

- With a 1 s deadline, replacing a frozen or cut-off coordinator takes longer than the deadline. Under 5 s the check
  allows the lease on top, and prints that wait by itself.
- In the first storm, one healthy worker was still evicted just after a cut healed, and two were late for a new coordinator.
  Each was back within 0.2 s.
- Growth is watched for under five minutes, which would miss a slow leak.
- A worker needs two descriptors for each peer on another host, and its pool's group needs two threads, four descriptors and one a member. One that is alone in its
  stage for all the first half of its life, and in a pool of six at the end, would still fail the check with no leak. So would one with two
  groups that wait out their patience at once. The storm at ed4d261 had a worker at the limit of two threads.
