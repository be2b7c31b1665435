# Idle time on one-core hosts

**Problem.** A worker was idle for 950 of 7,200 ms a step on cluster-64, and for 570 of 1,800 on short-64. The designs against that had been tried [only on one machine](waiting-for-the-slowest.md), whose cores are equal.

**Result.** We ranked them in a model that replays real hosts' speeds. The best was one of our own: small first stages on the fastest hosts.
Together with [steady layouts](steady-layouts.md) it made short-64 1.10 and 1.14 times as fast on real hosts. Better offloading gains 3% in the model, and 0.9 ± 1.0% on real hosts.
**Most of the idle time remains:** on cluster-64 a worker still waits for about 950 of 5,100 ms.

## The model

`tests/plan/modelled_step.py` plays the real scheduler, router and offloading against hosts whose one core also pays for their messages, and `modelled_run.py` adds the real balancer and planner.
For searches we used a throw-away copy in C++. In both, each host replayed the pass times of a real host, from traces of `547cbf3b`.

| ms a step | cluster-64 | the C++ model | short-64 | the C++ model |
|---|---|---|---|---|
| the step | 8,800 to 10,700 | 8,800 | 2,200 to 2,700 | 2,500 |
| the average worker's passes | 7,140 | 6,920 | 1,230 | 1,190 |
| the busiest worker's | 8,830 | 8,200 | 1,620 | 1,750 |

The scale of the passes was fitted, so only the other rows test the model. It also repeats two [older results](offloading.md#load-reports-on-demand): on cluster-64 offloading is worth 9%, and merely giving it the whole group is worth under 1%.

## The designs, each by itself

Per cent of goodput in the C++ model. Standard errors are 0.2 to 1.0. The middle column has the load of cluster-1000 on 249 hosts.

| | cluster-64 | 249 hosts | short-64 | built? |
|---|---|---|---|---|
| offloading more eagerly, among 16, with free knowledge of all queues | +4.9 | +4.2 | +3.4 | see below |
| on top of that: handing over micro-batches that have not started | -0.6 | +0.1 | 0.0 | no |
| on top of that: results go straight to the next stage | +0.7 | +0.4 | +2.7 | no |
| both, so that the sender routes to the helper | +0.7 | +3.7 | +3.0 | no |
| a finished chunk's all-reduce before any pass | +0.1 | +0.5 | 0.0 | no |
| each layer's slices sent as soon as it is done, if the further messages were free † | -0.4 | +0.6 | +0.4 | no |
| the same, if their senders pay for them † | -1.9 | -0.3 | -3.2 | no |
| a staggered update: a worker's second chunk later | +0.4 | +0.3 | | no |
| every weight gradient deferred | -0.5 | +0.6 | +0.5 | no |
| a worker that is late defers no more † | -2.3 | -2.2 | -2.2 | no |
| none deferred | -3.5 | -4.1 | | |
| a decision that takes no time | +0.7 | +0.6 | +1.5 | |
| separate quotas for the two directions | +0.3 | -0.1 | | no |
| every worker sends to all of the next group | +1.6 | -0.5 | -0.1 | no |
| every worker sends to four of the next group † | +0.2 | +0.7 | +1.2 | no |
| in-flight limits half as high again | +1.1 | +0.2 | | no: memory |
| the slowest hosts in the first stages | -5.3 | -4.0 | -5.6 | no |
| the slowest hosts there, with fewer layers | -4.1 | -2.9 | +1.8 | no |
| fewer layers in the first stages | +0.7 | +0.1 | +3.7 | yes |
| the fastest hosts in the first stages | -0.6 | +0.7 | +4.8 | yes |
| **the fastest hosts there, with fewer layers** | | | **+7.8** | yes |

† On top of the offloading and the layouts that we built. We modelled the early slices roughly: all but the last layer's arrive at once, and an idle receiver has added them up already.
That gains nothing, since the last worker's only core must still send every byte.

The designs that need links to a whole neighbouring group do not pay for them: the model leaves out pings, and 26 more links cost 1.3% of a core.

## Small first stages on the fastest hosts

The first stage ends its passes last, and then all workers wait for its all-reduce, which takes about 100 ms for each million parameters on its slowest host.
Later stages all-reduce while the pipeline drains. So slow hosts and large stages belong at the end, which is the opposite of our first guess.

The planner's formula charged every stage for the whole bubble, and could not see that. Between hosts it now takes the longest chain through any stage.
We fitted its constants to about 850 random layouts of eight settings in the model. For short-64 its error between layouts fell from 6.1% to 2.6%, and its favourite from 22% behind the best to 1.4%.
For cluster-64 nothing changed. It predicts short-64's step 12% too short, and that of 16 hosts 6% too long.

On 997 hosts the model prefers such a one-way pipeline to the two-way one: by 13% at the speed of the faster hosts that we measured, and by 2% at that of the slower.
A group of 250 waits for its slowest member at each of four hops, and that takes 450 ms where one of 125 takes 200. The formula now charges for this, and picks one-way on the faster hosts. **No real run has tested that.**
A V lost 3 to 10% on short-64, so on many hosts each of its further chunks is charged too.

## Offloading

Knowledge of the queues is not free, since a load report costs both ends a millisecond. With the old rules, 16 peers lost 3% on large runs. We searched the rules with the reports modelled:

- Both sides assume that the other works steadily, and report only when that has become wrong. A request is withdrawn only from peers that have answered it.
- A worker asks earlier, but only when it has something to give, and only eight peers at a time.
- It keeps no pass for itself, but needs a lead of 1.3 and not 1.15. Its speed counts 70% of its last passes, and 30% of its usual speed.

Together they gain 3.6% on cluster-64, 3.1% with the load of cluster-1000 on 125 hosts, and 2.8% on short-64.
Answering reports and offloading in the middle of a pass, which bounds what units of a few layers could give, gained no more than 0.4%.

## The question for 64 real hosts

One machine cannot show these gains, since its cores are equal and its messages nearly free. Do real hosts agree with the model, does a calm run keep its layout, and is short-64 faster with more stages than the planner's five?
The settings have 64 workers, and fewer would get other layouts.

| | result |
|---|---|
| short-64, tokens a second, in this order: new, `547cbf3b`, new | 35,242, 30,991, 34,052 |
| short-64 on other hosts and with the new links: `--stages 7`, the default, `--stages 9` | 35,059, 38,365, 35,329 |
| cluster-64, new offloading over the old with its rows of four, switched from step to step | +0.9 ± 1.0%, in 31 steps |
| short-64, the same | -1.3 ± 2.4%, in 40 steps |

The last two rows divide each step's time by the hosts' speed in that step. We lost 100 more such steps of short-64, by giving the hosts back before checking that their logs had been fetched.

## What is left

A host that slows to half for two seconds piles up forward passes and deferred weight gradients, neither of which can be offloaded, and starves the few workers behind it.
Only routing by the sender would help there, and mostly in large runs. It needs links that cost nothing while they are idle.

## The closing series

The question: how do short-64 and cluster-64 now compare with `11de66a` and the best peer, in three alternating rounds, and what does a fault a minute cost? Only the settings' 64 hosts can say.
