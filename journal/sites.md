# Sites

**Problem.** The cost model had one rate for all links, and the planner filled stages by name. So with two sites every stage spanned both, and the link carried 15 to 21 MB a step where 0.9 MB would do.
An audit of `bbf2f81a` measured 60% of the one-site speed at 40 ms and 100 Mbit/s, and 28% at 20 Mbit/s.

**Result.** Eight real hosts in network namespaces, four in each site, trained 1.2 million parameters with passes that sleep. Every step had the reference's bits.

| link | seconds a step | of the one-site speed | at `bbf2f81a` | MB over the link in a step |
|---|---|---|---|---|
| no delay, no `--site` | 1.21 | | | |
| 40 ms, 100 Mbit/s | 1.29 | 94% | 60% | 0.9 |
| 40 ms, 20 Mbit/s | 1.29 | 94% | 28% | 0.9 |

Each is one run of 20 s on a shared machine. An earlier pair, while that machine was overloaded, gave 1.52 s at 20 Mbit/s and 1.97 s with no delay.
At `b645c148`, one run of 15 s each beside other work gave 1.33 s with no delay, 1.28 s at 100 Mbit/s and 1.33 s at 20.

## The price

All hosts of two sites share one link, so its cost does not fall with more workers (`plan/sites.py`). Activations cross while the workers compute, so a step takes the longer of the two.
Sums cross at the end, so their time is added. A test compares the priced bytes with what the routes and the butterfly's hops really send.

The planner tries two kinds of layout: each stage in one site, or whole pipelines in each site. The first wins if the weights are large, and the second if the activations are.
We first combined the link's time and the passes' with a soft maximum. That prices a link that is just full at 1.19 times the real step, which would have argued for leaving out a small site.

## Measuring the link

| option | verdict |
|---|---|
| Blame the link for whatever a step takes beyond the prediction | Not built. The prediction is off by 20% anyway, and a slow coordinator would cost the run a site. |
| Send a probe | Not built. One connection does not fill a fat link, and 500 would starve the heartbeats on a thin one. |
| Time messages at their receiver | Not built. A worker reads only between two passes. |
| Read `TCP_INFO` of the connections that training uses (`comm/paths.py`) | Chosen. It costs no traffic, and the kernel says whether the network or the sender held a burst back. |

A link has carried at least what one connection got, and what the step sent in its time. So the estimate never prices the present layout as slower than it is.
Passive measuring cannot find out that a link is fast from small messages. So an unmeasured link counts as 100 Mbit/s, but no site is left out until its link has been tried.

## What is left

- A lost site costs a restore. Holders in two sites would put every gradient on the link.
- A state transfer between sites is priced like any other.
- A stage on a single machine whose site has no other gets its witness across the link, which the cost model does not see.
- With `--exchange torch` the tensors take other connections, so the estimate can rise but not fall.
