# A thin link is found by a speed test with a control

**The problem.** One of six hosts' links fell to 5 Mbit/s, and [every step took 5.8 s](bugs/thin-link-holds-the-run-to-its-speed.md), against 1.2 s without that host. Speeds came only from passes, and all hosts shared one rate for their links.

**The limit** is the run without that host. The least that finding it can cost is one slow step, since no layout changes within a step.

**Where the time went.** The thin host's passes took their usual 0.5 s. Its all-reduce sends about 2.8 MB each way, which takes 4.4 s at 5 Mbit/s, and all six hosts waited for that. This is counted from the model's size, and agrees with the step's time.

## The design

1. **Suspects come from the step's own traffic** (`comm/link_meter.py`). Linux counts for how long each connection has had bytes under way, and for how much of that the receiver had no room. The difference is the network's time, whatever the cores are doing.
   A vote carries the flows for which that was 15% of the time or more.
2. **A verdict comes from a speed test** (`coordinator/balancer/speed_tests.py`). The suspect trades 0.6 s' worth of filler with a partner, who trades as much with a third host at the same time. A link is thin if that control is four times as fast, in either direction, twice in a row with different partners.
3. **The planner prices it** (`plan/thin_links.py`), and also plans without those hosts. So a host that the run needs, or whose link costs less than its workers add, keeps its place. It is named either way.
4. **A host that is left out is tested every two deadlines,** and is back after two tests in which the control is less than twice as fast. Each relapse doubles that wait, up to twelve deadlines. A successor inherits the verdicts.

If every flow has a thin end, the traffic shows no sound partner, and the control is slow too. Six hosts then all test each other, once, to find partners. Without that survey, four thin hosts of six were still in place after 45 s.

**Our first version relied on votes alone, which was wrong.** At 1 Mbit/s the host missed heartbeats, was left out, came back, and all waited for its state: two steps in 45 s. A large model's first slow step could take hours.
So a report also names each transfer that has had a backlog for a quarter of a deadline. A verdict then ends a load that waits for that host, and begins the step again if that saves a deadline.

A healthy run has suspects too, since delayed acknowledgements make a chatty connection look busy. Searches that find nothing become rarer, down to one in 60 deadlines, unless the steps slow down by a fifth.

## Options that we rejected, by reasoning

| option | why not |
|---|---|
| Lower the worker's speed, and let quotas do the rest | A worker with no micro-batch still takes part in the all-reduce, which is where the bytes are. |
| Judge by the step's traffic alone, as for sites | In a group of two, both ends show the same slow flows. And a host that is left out has no traffic, so it could be tried again only by another state transfer and more slow steps. |
| The kernel's delivery rate | It is one sample, and a token bucket lets a short burst through at full speed. |
| Time the filler in Python | A worker that waits for a core or the GIL would look like a thin link. |
| Compare with a remembered rate | If all links become thin at once, the first hosts to be tested would be blamed. |

## Results

The tester's six hosts, on an idle machine with 32 cores, alternately with `d14d9341`. Every run had the reference's bits, and passed `verify`.

| | `d14d9341` | now |
|---|---|---|
| slow steps | all | one, of 6.9, 6.7 and 7.2 s |
| a step after that, in seconds | 5.64, 6.35, 5.80 | 0.94, 0.95, 0.93 |
| a step once the host is stopped | 0.90, 0.86, 0.87 | 0.91, 0.89, 0.91 |
| the ratio, where the target is 1.1 | 6.3, 7.4, 6.7 | 1.04, 1.07, 1.03 |
| a step before the fault | 0.82, 0.64, 0.64 | 0.65, 0.65, 0.65 |

With votes alone there were two slow steps. The reports of stuck transfers took off the second.

We also ran each of these once with real processes, on a busy machine, always with the reference's bits. Only the thin hosts were named and left out, and they were back 4 to 11 s after their links were mended.

- Thin only towards the host, or only from it. Thin from the start. A failover while the host is left out.
- One of four hosts, in groups of two. Two of six, and four of six.
- The coordinator's host, with two workers, at 20 Mbit/s behind a queue of a second. A host at 1 Mbit/s.

With all six links thin, nobody was named. Runs of 200 and 1,000 hosts were tried only on a model of the network (`tests/coordinator/test_thin_links.py`), and none through relays.

## What is left

- A verdict needs three hosts in one site. With two, nobody can tell which end is thin.
- A proxy that throttles by not reading looks like a busy receiver, and is not found. Nor is a link above about 1.3 Gbit/s, since a test sends at most 32 MiB, or one that is less than four times as thin as the others.
- If most hosts are thin, a survey of six hosts must contain two sound ones. Otherwise they are found by chance, which can take minutes.
- A link that loses most packets can look like a cut before it has been tested. Once, at 1 Mbit/s with a short queue, its healthy peer was evicted for ten seconds. A failed test now breaks such a tie, but only if it comes first.
  An independent tester then saw the same in one of five runs at 1 Mbit/s, with the thin host already out of the layout. That is not fixed: the choice of a cut's end should prefer a worker without a place.
- A test shares the link with training, so on a very thin link the rate in the warning can be a tenth of the true one.

**Deleted:** nothing. This design adds about 750 lines.
