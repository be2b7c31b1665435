# What the network costs, and how the planner accounts for it

On one-core hosts, network traffic uses the same core as training: we measured about 2.2 ms for a message and 10 ms for a megabyte. At `31758e7` the planner assumed one fixed cost for a byte and none for a message, so on
the short-64 benchmark it chose the layouts that sent the most. It now counts both costs, measures the network's rate in a run's first steps, and picks 8 stages of `zb-h1`
there, the fastest layout that we measured (1.41 s a step). We also tried sending fewer heartbeats and pings, which gained too little to be worth slower detection of faults.

## The cost

All 64 virtual machines ran a plain training loop while a second process on each sent and received over TCP, in phases of 8 s, twice.

| each host sends, and receives | loss of training speed |
|---|---|
| 2 MB, 2.5 times a second | 6% |
| 512 KB, 10 times a second | 9% |
| the same, with `SO_RCVLOWAT` to wake the receiver once | 9% |
| 128 KB, 40 times a second | 15% |
| 100 bytes, 40 times a second, to 16 peers or to one | 8 to 9% |

So a message costs about 2.2 ms and a megabyte 10 ms, both ends together. A third of that shows up as slower passes, and not as time during which the training thread is descheduled.
A worker of cluster-64 sends about 37 MB in 80 messages a step, which is 0.55 s beside the ideal's 3.5 s. That is with [packing](packing.md).

## The planner

- **Messages have a cost,** and the all-reduce's bytes and messages come from its real hops (`traffic` in `plan/butterfly.py`).
- **The rate is measured.** In the first steps each worker's vote says how long the worker was descheduled, and how long its all-reduce took.
  `measured_link` in `coordinator/balancer/calibration.py` derives a rate from each, and takes the slower one.
- **A straggler delays messages as well as passes,** so the allowance for the slowest host is now a share of the whole load.
- **When layouts are close, each further stage is penalised by 0.5%, not 2%,** if every data-parallel group has six workers or more. Otherwise 8 stages would have to beat 4 by 8%.
- **Half of the workers may be left out** if less than a quarter of a step is computing, the gain is 15%, and every stage keeps three replicas
  and a worker that already holds its state. Our first version had neither of the last two conditions, and a test of large models caught it.
  No setting that we measured triggers this rule, so only the model and the tests have exercised it.

Two constants were fitted to eight runs ([two-way.md](two-way.md)), with the rate left at 150 MB/s. The table gives measured and predicted seconds a step,
by schedule and number of stages. All columns but the last are short-64.

| | `zb-h1`, 4 | `zb-h1`, 6 | `zb-h1`, 8 | `two-way`, 6 | `two-way`, 4 | `zb-v`, 6 | `zb-v`, 4 | cluster-64, `two-way` |
|---|---|---|---|---|---|---|---|---|
| measured | 1.62 | 1.48 | **1.41** | 1.51 | 1.53 | 1.56 | 1.7 | 6.3 |
| before the fit | 1.66 | 1.57 | 1.55 | 1.52 | 1.57 | **1.51** | 1.54 | 5.98 |
| the first fit | 1.58 | 1.47 | **1.43** | 1.59 | 1.64 | 1.54 | 1.62 | 5.92 |
| now | 1.57 | 1.49 | **1.46** | 1.64 | 1.65 | 1.59 | 1.63 | 6.16 |

The fifth to seventh runs were on slower hosts, and are scaled by those hosts' ideal. This is a fit, not a test of the model.
The first fit [chose wrongly on cluster-64](two-way.md#two-regressions), so the second has a further term, and uses that setting's `zb-h1` as a ninth run.

## Small messages

The table gives changes in step time within one run, measured as in [two-way.md](two-way.md#how-we-measured).

| option | cluster-64 | short-64 | kept? |
|---|---|---|---|
| no ping to a peer that is being sent data | not measured alone | | yes |
| load reports only from a worker that is late ([offloading.md](offloading.md#load-reports-on-demand)) | not measured alone | | yes |
| a ping every 1.3 s in place of 0.5 s | -2.4 ± 1.0%, and -0.7 ± 1.4% | +1%, between two runs | no |
| a tenth of even those pings | -1.1 ± 1.6% | -1.0 ± 1.2% | no |
| a tenth of the heartbeats | -0.2 ± 1.6% | -1.9 ± 1.2% | no |
| a tenth of both, by `--deadline 50` | | -4%, between two runs | no |

The less frequent pings at first got a healthy worker evicted, whose layer held the GIL. The cause was that a worker's clock leaves such pauses out, so
its next ping did not seem due. Commit `e3cbc5c` fixes that and passes the test, but we did not adopt it: a point or two of speed does not pay for a smaller safety margin.

**Wrong guess.** From the first table we expected small messages to cost 8%. They cost 3 to 4%, probably because ours travel in bursts, and partly while the worker waits anyway.
