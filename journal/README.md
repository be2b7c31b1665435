# The journal

Each entry has a problem, the options that were tried, their numbers, and the wrong guesses.

| exactness | |
|---|---|
| [gradient-sum.md](gradient-sum.md) | Gradients are summed as integers, so their order does not matter. |
| [one-optimizer-per-part.md](one-optimizer-per-part.md) | An optimizer must not be able to tell how the model was cut. |
| [preflight.md](preflight.md) | Before step 1, isolated layers are compared with a plain loop. Also related inputs, hooks, schedulers and wide gradients. |
| [chain-check.md](chain-check.md) | A spot check also runs a layer with the next ones, if they could tell copies from its outputs. |
| [spot-checks.md](spot-checks.md) | A fresh process computes samples of each step again, to find inexact jobs and faulty machines. |
| [portable-arithmetic.md](portable-arithmetic.md) | The same bits on Intel and AMD, and what they cost. |

| faults | |
|---|---|
| [commit.md](commit.md) | A step happens everywhere or nowhere. |
| [failure-detection.md](failure-detection.md) | Telling the dead, the stuck and the cut off from the slow. |
| [call-timeout.md](call-timeout.md) | Letting a call outlast the deadline, while a hang is still noticed. |
| [retries.md](retries.md) | Telling a transient error from a bad host and from a bug. |
| [rendezvous.md](rendezvous.md) | Electing a coordinator, with no step waiting for etcd. |
| [failover.md](failover.md) | Replacing it within the deadline, also when etcd's leader goes with it. |
| [repair.md](repair.md) | Keeping the survivors' work when a fault breaks a step. |
| [abandoning-gloo.md](abandoning-gloo.md) | Leaving a blocked Gloo group without ending the process. |
| [saves.md](saves.md) | Saves with many writers that count wholly or not at all. |
| [edited-resumes.md](edited-resumes.md) | Refusing a resume whose data or code has changed where the preflight does not look. |
| [store-trouble.md](store-trouble.md) | Checkpoints that stopped when two hosts lost the store, and a full store that was reported late. |
| [evaluation.md](evaluation.md) | A held-out loss that outlives faults by riding on the next step. |
| [oversize.md](oversize.md) | Training, moving and saving a model that no host can hold. |
| [security.md](security.md) | Keeping strangers out with one token. |
| [launching.md](launching.md) | Slurm, Kubernetes, and an etcd with TLS and logins. |

| speed | |
|---|---|
| [schedules.md](schedules.md) | The order of passes, from GPipe to split backward passes. |
| [two-way.md](two-way.md) | A two-way pipeline, and orders of passes raced on 64 hosts. |
| [network-price.md](network-price.md) | What a byte and a message cost, the planner's use of that, and fewer pings. |
| [planner.md](planner.md) | Choosing the stages, the cuts and the pools. |
| [balancing.md](balancing.md) | Moving work off slow workers, and back. |
| [errands.md](errands.md) | Balancing within a step, by handing backward passes to mates. |
| [exchange.md](exchange.md) | Three ways to sum gradients over a pool, raced. |
| [activations-on-gloo.md](activations-on-gloo.md) | Activations through torch.distributed's send and receive, raced against ZeroMQ. |
| [packing.md](packing.md) | Lossless encodings for sums and activations between hosts, raced. |
| [all-reduce-shape.md](all-reduce-shape.md) | Rows, hops, segments and slices of the all-reduce, chosen by a model. |
| [step-overheads.md](step-overheads.md) | Where a step's time goes besides its passes. |
| [one-machine.md](one-machine.md) | Shared memory, pings, schedules and the end of a step, with twelve workers on one machine. |
| [cost-of-passes.md](cost-of-passes.md) | Why a pass costs more than in a plain loop, item by item. |
| [cheaper-passes.md](cheaper-passes.md) | A split backward pass with one call of autograd, raced against one graph for each chunk and traced graphs. |
| [matrix-products.md](matrix-products.md) | Our own kernel, where PyTorch's is slow. |
| [like-for-like.md](like-for-like.md) | The baselines lacked our GEMM and torchft lost groups, so our published figures were unfair. |
| [starting.md](starting.md) | From the command to the first layout, on one core. |
| [rack.md](rack.md) | The benchmark on many machines. |
| [watching.md](watching.md) | A dashboard and TensorBoard files that cost the run next to nothing. |
| [crowds.md](crowds.md) | Planning for a crowd: stragglers, returns, needless layouts and peers. |
| [scale.md](scale.md) | A thousand workers under one coordinator. |
| [relays.md](relays.md) | Relays combine a crowd's messages, so that few connections end at the coordinator. |

| checks | |
|---|---|
| [simulation.md](simulation.md) | Whole runs in one thread, with faults drawn from a seed. |
| [job-fuzzer.md](job-fuzzer.md) | Generated jobs, with and without traps, against layouts, a resume and the plain loop. |
| [planted-bugs.md](planted-bugs.md) | The bugs that each check is shown to catch. |
| [chaos.md](chaos.md) | A thousand faults against real processes. |
| [audit.md](audit.md) | The promises checked from outside, on 16 machines. |
| [second-audit.md](second-audit.md) | A fresh audit on 32 machines, with relays and without. |
| [final-audit.md](final-audit.md) | A third audit, of the last commits, on two clusters of 32 hosts. |
| [repair-bugs.md](repair-bugs.md) | What a review of repairs and joins found. |
| [relay-bugs.md](relay-bugs.md) | What a review and a simulation of the relays found. |
| [second-review.md](second-review.md) | What a review of the matrix product, the cheaper passes and `replay` found. |
| [tidying.md](tidying.md) | A newcomer's reading of all the code, and the bugs that it found. |
| [changed-tests.md](changed-tests.md) | Whether each fault test that was replaced is as strict as before. |

## Open questions

- **`make storm`** passes, but the worker that once gained three threads was never caught again, and most relays live too briefly to be judged ([chaos.md](chaos.md#holding-less)).
- **A late upload** from a silent writer can put one shard into a store that has room for four saves only ([saves.md](saves.md#left-open)).
- **On rack,** the cost of repair and the storm at a fault a minute meet their targets by less than the noise ([rack.md](rack.md#thirty-faults-of-each-kind)).
- **1,000 hosts on today's code.** The relays and the new order of passes have run on 512 hosts, but the [run on 997](../benchmarks/README.md#results-on-larkspur) came before them.
- **The peers in a storm at a fault a minute** have been compared like for like over fewer than 30 faults ([like-for-like.md](like-for-like.md)).
- **`unbroken plan`** is about 20% too hopeful on separate hosts, since it times the layers on one of them, with no traffic ([network-price.md](network-price.md)).
- **On one machine, some runs of the Llama changed layout 8 to 13 times in 26 steps,** and ran at as little as 0.66 of `31758e7`. The cause is not established ([one-machine.md](one-machine.md)).
- **In a storm on 64 hosts,** one eviction of a worker that may have been healthy is unexamined ([benchmarks](../benchmarks/README.md#results-on-rack)).
- **A starved coordinator** keeps its office, though another host is idle ([relays.md](relays.md#on-a-real-network)).
- **Reports of an eviction** can be late if the coordinator freezes too, or false if it is cut off. A new one may miss a stalled newcomer, or [a worker that nobody awake knows of](simulation.md#the-last-runs) ([failover.md](failover.md#a-quiet-worker-and-a-new-coordinator)).
- **Descriptors.** A worker in a larger pool holds more of them, and the storm's check cannot tell that from a leak ([chaos.md](chaos.md#still-open)).
- **The simulation** has its own model of `worker/seat.py` and `worker/trainer.py`, since it has no tensors.
- **On desk,** the planner sometimes picks cuts that are 7 to 9% slower ([step-overheads.md](step-overheads.md#what-is-left)), and about one join in four costs over half a step ([repair.md](repair.md#on-desk)).

## The next bottleneck

On one machine it is Python, in many small pieces ([cheaper-passes.md](cheaper-passes.md#what-is-left)). On many, passes take 1.3 times as long as the ideal's, mostly because [the network uses the same core](network-price.md),
and a fifth of a step on cluster-64 is waiting for hosts whose speed has just changed. Half of a step on short-64 is waiting: for the pipeline to fill and drain, and for the first stages'
all-reduce, which nothing hides ([two-way.md](two-way.md)). We would next try routing forward passes by load, smaller first stages, and a balancer that undoes a layout that did not pay.
