# A suspicion is weighed against the work that it discards

**Problem.** A worker that misses a few heartbeats is suspected after 0.44 s, and the run goes on without it. That saves 3.5 s if it is lost, and costs up to a step if it is not.
Patience doubled with every third false alarm in a minute of the clock. So a hiccup every 25 s [kept a step of 36 s from ever ending](bugs/hiccups-discard-every-long-step.md), and [changed the layout for ever](bugs/hiccups-keep-changing-the-layout.md).

**Result.** `coordinator/patience.py` has one rule.

- After a false alarm, the run waits for 1.5 times that worker's longest stall, but never for longer than a suspicion would cost: the step and two layouts.
- A single stall counts until a step ends. Stalls that recur count until the run has trained for 100 times that cost. The clock alone forgets nothing.
- Separate stalls of three hosts count for all hosts.

A step that keeps being discarded grows more costly, and each false alarm raises the patience by half. So after a bounded number of them only an eviction interrupts the step.
`stalls.py` sums a worker's stalls over a whole step, if that is longer than its 30 s, since leaving the worker out discards the step too.

**It deleted** the list of false alarms with its window of one to three minutes, the weight by the run's size, and the counter that set the shakiest host and worker apart.

## Options

| way | why not |
|---|---|
| Always wait as long as the step has run, up to the eviction | No memory is needed, but every real freeze in a step of over 4 s costs 3.5 s more. |
| Wait for as long as past false alarms have cost | One alarm in a long step switches suspicion off, where 1.2 s would do. |
| Count only the alarms since the last step | Each step is discarded once, and short steps keep changing the layout. |
| Wait by the longest stall, with no cap, [as once before](the-calm-step.md#hosts-that-stall) | Outwaiting 3 s costs 15 steps of 0.2 s, and going on costs about 4. |
| **The longest stall, capped by the cost** | |

## Measurements

Simulated, one run each. The first five rows have no repairs.

| hosts, and how many stall | step | stall | every | steps before, and now | of a calm | layouts before, and now |
|---|---|---|---|---|---|---|
| 3, 1 | 36 s | 0.7 s | 25 s | 0, 7 | 8 | 13, 2 |
| 3, 1 | 360 s | 0.7 s | 25 s | 1, 3 | 4 | 37, 2 |
| 3, 1 | 360 s | 7 s, so evicted | 250 s | 2, 2 | 4 | 5, 5 |
| 6, 5 | 36 s | 0.5 to 3 s | 25 s | 0, 7 | 8 | 30, 5 |
| 6, all 6 | 36 s | 0.5 to 3 s | 25 s | 0, see below | 8 | 34, 29 |
| 4, 1 | 2 s | 0.7 s | 25 s | 123, 126 | 150 | 25, 5 |
| 4, 2 | 2 s | 0.5 to 2 s | 12 s | 108, 113 | 150 | 55, 8 |
| 4, 2 | 4 s | 3 s | 25 s | 55, 55 | 75 | 49, 9 |
| 4, 1 | 0.2 s | 3 s | 20 s | 330, 326 | 500 | 11, 11 |

Where all hosts stall, each coordinator is deposed in its turn, and every failover discards the step. So after three new coordinators without a step, a host outwaits a silent one for 4 s, for the next ten steps (`agent/following/fruitless_terms.py`).
With the real election and four hosts that stall for 2 s, five minutes then had 6 steps and 3 coordinators, where they had 0 and 26. A first version forgot at each step, and made 2 steps.

**The cost.** A host with recurring stalls that then really freezes is suspected later: after 1.2 s for stalls of 0.7 s, and at worst at its eviction. So is any host once three have stalled. After three failovers without a step, a frozen coordinator is replaced after 4 s instead of 1.5. No other real loss costs more than before.

## A wrong guess

We first took a stall's length from the gap before the report that ended the suspicion. But the first reports after a freeze say that the worker has missed its replies, and do not end it. So each stall seemed 0.44 s long, and the same hiccup raised three alarms.

## A stall that was the test's own

An independent tester's script cuts nine hosts off for 3.5 s, again and again, through a proxy. Twice in about 100 outages no step came for 60 s. We ran 135 more and kept the evidence of two such stalls.
In both the proxy had left 132 and 427 sockets unread, and the hosts said that etcd, which was behind it too, did not answer. The proxy searches /proc for the owner of each new connection, which blocks its only loop for about 45 ms. Hosts that get no answer connect again, so it never catches up.
In every wait of over 4 s that we timed, that search took 72 to 93% of the time. With the search slowed by 50 ms, 15 s had 2 steps. Switched off, it left 21 steps in the next 15 s, the first after 0.9 s.
So we changed nothing. We did not see a full stall of 60 s end that way, since none came after we had added the switch.
