# What is left in a calm step

**Problem.** On 497 hosts a calm step misses its targets by 2% ([where-the-time-goes.md](where-the-time-goes.md#the-third-table)), and work stealing had never shown a gain on real hosts.

**Result.** We tried fifteen changes on real hosts, and **kept none.** Stealing is worth 8 to 11% of a step, so it stays. Only two changes gained: no pings, 1 to 2.5%, and half the idle wake-ups, about 0.5 to 1.5%.
Both would take time from the detection of faults. cluster-64 is 1.03 to 1.13 times as fast as at `bbf2f81a`, and short-64 0.95 to 1.05 times.

## Questions for real hosts

One machine cannot answer these, since its packets are nearly free and its cores are equal.

1. On 128 and on 64 hosts: where does a worker's core go, and what do stealing, pings, idle wake-ups, the congestion control, packing, and the number and order of deferred weight gradients each cost or gain?
2. On 64 hosts: are cluster-64 and short-64 as fast as at `bbf2f81a`, with its hashes?
3. On 128 hosts: are hosts that stall still suspected and taken back again and again?

Commits `82b2e93f` and `bf32e4ec` switch rules on and off from step to step, each by a hash of its name and the step, and put counters into every trace. Each figure is from a regression on all switches and a slow drift,
in which outlying steps count less (Huber's weights). Its standard error is in brackets. Steps at a new layout are left out. Every run in this entry passed `verify`.
The runs on 128 and 120 hosts have eight stages, two-way, and cluster-1000's work for each worker. In the experiments they also have a large run's heartbeats, two a second.

## Where the core goes

| ms of the mean host, with every switch off | 128 hosts | cluster-64 | 120 faster hosts |
|---|---|---|---|
| a host's plain loop, in tokens a second | 540 | 540 | 1,100 |
| **a step;** the ideal step | **5,420;** 3,770 | **9,550;** 7,580 | **3,370;** 1,870 |
| the training thread: in passes | 3,300 | 6,570 | 1,780 |
| taking and sending their tensors; all else, with the all-reduce | 31; 125 | 62; 170 | 29; 110 |
| the worker's other threads | 71 | 133 | 51 |
| **outside the worker:** the tunnel, the kernel, the hypervisor and the agent | **920** | **1,670** | **720** |
| idle, and the rest of the step | 970 | 950 | 680 |
| *wall time:* waits between passes; from the mean last pass to the last; from there to the last vote | 540; 550; 200 | 500; 700; 190 | 480; 390; 170 |

The third column's step is the regression's, and its mean step took 3.6 s. The plain loop pays some of the cost outside the worker too, which is why our passes take less processor time than the ideal step lasts.

**Python and copies are not the bottleneck.** Taking and sending a pass's tensors, with packing and encryption, is under 1% of a step. The price of a message is paid outside the process.
That price hardly falls on faster hosts, so **the share of the ideal says as much about the hosts as about the code:** these runs got 68%, 78% and 51% with their switches, and cluster-64 got 58.5% on the faster kind.

## Each change by itself

Negative is better. "The core" is all the time in which it was not idle.

| ms | 128 hosts, 128 steps: a step; the core | cluster-64, 78 steps: a step; the core |
|---|---|---|
| **no stealing** | **+460 (45);** -17 (18) | **+1,020 (70);** -18 (32) |
| half as many split backward passes | +153 (34); -5 (14) | +80 (54); -30 (25) |
| activations are not packed | +16 (33); +4 (14) | +122 (55); +48 (25) |
| the later chunk's weight gradients first, so that its all-reduce begins sooner | -1 (34); +29 (14) | +20 (53); -24 (24) |
| Reno in place of BBR | -26 (42); +23 (17) | +9 (69); -29 (31) |
| no pings to peers that are watched only in case the quotas change | +79 (50); -10 (20) | -132 (89); +8 (40) |
| idle wake-ups of the agent and the network thread every 250 ms, in place of 125 | -88 (34); -37 (14) | -87 (56); -40 (25) |
| no pings at all, which is only a bound | -62 (39); -81 (16) | -238 (67); -195 (30) |

| ms, on 120 faster hosts, 96 steps | a step | the core |
|---|---|---|
| smaller margins for an offload, which makes 86% more of them | +91 (41) | +17 (15) |
| a worker asks for help before it is late | +53 (38) | +8 (14) |
| its own speed is averaged over a third of the time | +36 (39) | 0 (14) |
| its lateness counts the stages that its last gradient has yet to cross | +81 (39) | +36 (14) |
| earlier micro-batches get more priority | +27 (42) | -6 (16) |
| in-flight limits that are higher by two | +82 (39) | +9 (15) |
| a link without tensors acknowledges a ping at once | +85 (41) | +41 (15) |
| no pings to the peers in reserve, again | -34 (39) | -7 (14) |

So the real hosts agree with [the replay](work-stealing.md#the-replay) that the policies are at a flat optimum. The earlier race that showed nothing had compared two kinds of stealing, and not stealing with none.
With it off, the last worker ends 420 and 900 ms later. Its 12 and 23 notices a step cost less than we can measure. The quotas were those of a run that steals, so one that never does might lose somewhat less.

**A ping costs 1.0 ms,** both ends together, in either run. [A probe](packets.md#the-prices) had given 0.33 ms in a burst. Nearly every watched peer gets one each second, since data stands in for a ping only just before a burst.
We did not take the two gains:

- **Pings** are what finds a cut between two workers within the deadline. Half as many would need a new division of the deadline, or a detector that counts TCP's acknowledgements as signs of life.
- **Wake-ups** date a worker's last sign of life, and notice a hung call. Half as many blur both by another 125 ms, and `make storm-scale` already misses its limit for evictions. The core gains only 0.4 to 0.7%.

## Against `bbf2f81a`

`99c38403` and `bbf2f81a` alternated on 64 of the faster hosts, with default flags. All six runs of a setting have the same hashes, and nobody was evicted. That commit also has the rule for stalls below, which does nothing under 96 workers.

| tokens a second | round 1 | 2 | 3 | share of the ideal, the median |
|---|---|---|---|---|
| cluster-64, 7 timed steps: `bbf2f81a` | 39,914 | 40,079 | 42,222 | 53.0% |
| now | 44,926 | 44,407 | 43,518 | 58.5% |
| ratio | 1.13 | 1.11 | 1.03 | |
| short-64, 30 timed steps: `bbf2f81a` | 30,540 | 30,069 | 28,846 | 31.3% |
| now | 31,956 | 31,455 | 27,414 | 32.7% |
| ratio | 1.05 | 1.05 | **0.95** | |

In short-64's third round both commits chose five stages in place of six, and both were slower. Ours also suspected a worker and took it back, and had four steps of 2.2 to 3.0 s. Its median step was 1.72 s against 1.67.
We did not trace that run. So short-64 is level or a little faster, and three rounds cannot say which.

## Hosts that stall

The [patience that doubles with each false alarm](faults-at-size.md#false-alarms-on-128-hosts) had never been measured. We froze two hosts at random, for 0.5 to 2 s each time.
We also built a further rule (`d1fb8540`, `ff2d427c`): after a false alarm, a worker is suspected only after three times its longest stall, for as long as it keeps stalling.

| | doubling with every third alarm | with each, as now | and by the longest stall |
|---|---|---|---|
| simulated, 128 hosts, 33 to 44 stalls in 400 s, three seeds: layouts | 43, 52, 43 | 18, 17, 12 | 5, 3, 3 |
| seconds a step | 4.19, 4.30, 4.18 | 4.22, 4.32, 4.16 | 4.20, 4.34, 4.26 |
| 120 real hosts, 18 stalls in 178 s, one run each: layouts after the warm-up | | 9 | 6 |
| tokens a second | | 64,952 | 66,276 |

**The present rule works:** the 18 stalls raised three false alarms. Two further layouts left out the worse host and took it back, and one kept all hosts. Nobody was evicted, and the mean step was 3% longer than the median.
The further rule gained 2%, with a standard error of about 2%, and nothing in the simulation. **It was reverted,** since it costs 20 lines and delays the reaction to a real freeze.
Alarms are forgotten after three minutes, so a host that stalls for ever still causes a few layouts in each such period. A longer race might show that the rule pays.

## Wrong guesses

- That stealing might cost more than it gains.
- That the last worker's backlog of weight gradients, which nobody can steal, calls for fewer split passes. The waits between passes grew by 140 and 190 ms, and the tail changed by +28 (25) and -96 (36).
- That the last worker is a slow one. On 128 hosts it was in the first stage in 63% of the steps, and in those that we read it had mostly waited for a late gradient.
- That a ping's delayed acknowledgement is a wake-up that can be saved.
