# Where a mixture stands

**The problem.** A `Mixture` is an endless sequence behind the interface of a finite data set. As a job's `dataset` it was read by position, and was right.
Anywhere else it was asked for its first `len` positions in every epoch: with sources of 90 and 10 examples at 1:1, 40 examples never came.
`unbroken reference` had the same bits, so only a plain count showed it. The rule now is that each example of a source comes once before any comes twice.

## Within another data set

| option | outcome |
|---|---|
| Add `epoch * len` to the index | Not built. The outer shuffle scrambles the turns, so a small source repeats before its epoch ends. A `Subset` of positions would hold out other examples in each epoch. |
| Ignore the index, and use the run's position | Not built. A wrapper that looks up a label or a cache by the index would pair it with another example. |
| Refuse it | Chosen. The user wraps the sources instead. Weights in proportion to the sizes were always right, and keep their bits. |

A mixture directly within a mixture needs no guess: its position is the number of turns that it has had.

## In an evaluation

The simplest order with each example once is one source after the other. But `Subset(mixture, range(64))` would then evaluate only the first source, and stored runs
whose evaluations were right would change. So the order follows the weights until a source would repeat, and then spreads what is left evenly.

## In a fork

A fork must know how many turns each source had, and does not have the parent's job.

| option | outcome |
|---|---|
| Counts in each checkpoint | Not built. Coordinators write manifests, and have no job. Emergency checkpoints and `reference` would each need the counts too. |
| Load the parent's job file | Not built. It has usually been edited: that is why there is a fork. |
| Record the weights as each host starts | Chosen. Constant weights are a few numbers. Changing ones are a table with about 1,024 rows for each factor of e in the run's length. |

The fork still takes whose turn it is from its own weights, and only adds an offset to each source's count. So a fork that changes nothing has offsets of 0, and its parent's bits.
Sources are matched by their length and first example, and failing that by their length. A new source with just the length of a dropped one is taken for it, and so begins within an epoch.

## Stored runs

Sampled examples do not always show the new order: without a shuffle, a nested mixture differs only after its first `len` positions. So the job's fingerprint names
a nested mixture, and a held-out one that used to repeat. A stored run lacks those entries, and its resume is refused with the command for a fork.

Resuming a real stored run with 20 `TokenShards` showed a trap. In a checkout, the pin of a long list takes in the code of its items' classes, so an edit of Unbroken's own
`TokenShards` refused the run. The two classes now have fixed hashes.

## Many sources

Each process builds the table of turns from position 0, which is 14,097 stretches at position 200,000,000. A stretch gave out its spare turns one at a time, each by a search
of all sources. With 600 sources the first load took 207 s, and the worker was evicted. A stretch now sorts its sources once, in NumPy. The turns are the same.

| sources, with constant weights | before | now |
|---|---|---|
| 2 | 0.17 s | 0.37 s |
| 20 | 1.3 s | 0.39 s |
| 100 | 10.6 s | 0.62 s |
| 600 | 207 s | 1.4 s |

These are single timings on a loaded machine. A function for the weights takes two to three times as long, since it is called twice for each stretch.
Skipping ahead is not possible, since each stretch starts from the roundings of the one before.
