# The all-reduce's tail, and the pings, on many hosts

On 497 hosts the last vote came 190 ms after the last pass with zb-h1, and 626 ms with two-way. Half of a host's 2,040 packets a step were pings and their acknowledgements.
**The tail is neither the hops nor TCP: it is the hypervisor stalling some host, and every host must vote.** The best shape that we found saves 65 ms, or under 1% of a step, so we kept the butterfly.
Pings took 2.3% of a core, and are now half as frequent. The target of 70% on cluster-512 gains about one point from this work.

## Questions for real hosts

Loopback has no such stalls, and its packets are free.

1. On 64 hosts: does the tail come from the hops, from the bytes, or from TCP's congestion control and acknowledgements?
2. On the same hosts: what do the pings take from a core that computes?
3. In whole runs: the hypervisor stalls a host mostly just after it has been idle. Does a step get shorter if the core never halts?

## The tail

The real transport and all-reduce on 64 one-core hosts, with 800,000 elements and one member at least 200 ms late. Mean ms from its last pass until all have the totals, with standard errors.
The first series has 14 all-reduces of each variant in two blocks, and the second has 16, taking turns.

| first series | ms | second series | ms |
|---|---|---|---|
| **8 rows of 8, as it is** | 237 (24) | **as it is** | 213 (12) |
| one row: two hops, 63 peers | 283 (27) | the 32 steadiest hosts add up, in 4 rows | 178 (14) |
| Reno in place of BBR | 394 (62) | in 2 rows | 146 (7) |
| every packet acknowledged at once | 288 (19) | in 1 row | 177 (12) |
| both | 293 (22) | the 16 steadiest, in 4 rows; in 1 row | 207 (18); 151 (7) |
| 4,096 elements: almost no bytes | 114 (16) | polling in place of sleeping | 171 (15) |

A round trip takes 1.6 ms, yet four hops without bytes take 114. The members that were last in a hop were those with the most stolen time.
The late member's own slices had been added up after 21 ms, so **tolerating the late member better, or sending its sums earlier, could save no more than that.**

The traces of 497 hosts agree. In the all-reduce a host stalls for over 150 ms about 9 times in 100 s of work, and in passes 0.4 to 1.4 times. In the worst step, one host took 768 ms for 20 ms of work, with 1.4 s of stolen time in two seconds.
No shape avoids that, since the same host must then take the totals and vote.

- **Fewer members that add up** was not built. The choice above used each host's stolen time, which workers do not report and which had partly moved to other hosts minutes later. Each new choice would change connections, and double the peers of those chosen.
- **A core that never halts** lost. A process of idle priority spun on every host in every other 10 s of one run of short-64:

| ms, 27 and 28 steps | halting | spinning |
|---|---|---|
| the step | 2,291 (20) | 2,270 (17) |
| from the last pass to the last vote; then to the decision | 201 (12); 22 (3) | 190 (8); 37 (6) |

A first such run was void: Linux gave the spinner half of the core, since idle priority counts only within a session's group.

## Pings and bytes

The training thread's ms in 2,950, as the mean of 64 hosts and five turns. The loop's speed itself was too noisy to tell.

| | ms | packets sent |
|---|---|---|
| nothing; only the network thread's wake-ups | 2,799; 2,785 | |
| 20 peers pinged every 0.5 s | 2,724 | 183 |
| **every 1 s** | 2,787 | 91 |
| 9 MB of activations; with Reno; two at a time | 2,675; 2,675; 2,704 | 242; 231; 226 |

The stolen time moves by some 20 ms between turns, so we take half of the pings' 61 to 75 ms as the gain, or 1.2%. A worker with more than eight peers on other hosts now pings every fifth of the deadline, as runs of 1,000 workers did already.
A cut is reported no later, since silence counts from the last message. A peer that holds the GIL for over 0.4 deadlines can now be complained of, where it took 0.5, but the coordinator ignores complaints about a worker that is late itself.

A megabyte costs 13 ms, so cluster-512's 35 MB take 450 ms, and [no lossless code](packing.md) is over 8% shorter.

| not built | why |
|---|---|
| Pinging only a few peers, and the rest while a message is awaited | A cut between two workers would be found when it first holds up a step, and not within the deadline. |
| TCP's acknowledgement in place of the peer's ping | A proxy acknowledges for a peer that it cannot reach. |
| Holding an activation back until it can leave with the next | It saves a quarter of their cost, but delays the next stage by a pass. |

## What is next

A decision that waits only for each worker's contribution, and for two replicas' norms, would take a stalled host out of the tail. It would apply the step late, and its peers would take its first micro-batches.

## Wrong guesses

- That BBR's pacing, misled by delayed acknowledgements, caused waits of a second. Neither Reno nor prompt acknowledgements helped.
- That two hops must beat four. Each further message costs 0.6 ms.
