# The simulation

## The problem

The protocol's windows last milliseconds, and its worst cases need two or three faults inside one of them. Real
processes take seconds for each fault, and never fail the same way twice. So `tests/simulation/` plays whole runs in
one thread, with all time and chance drawn from a seed.

    make simulate                               # 100,000 runs, on all cores
    python -m tests.simulation --seed 1234      # one run, as a transcript
    pytest tests/simulation                     # 1,000 runs, the planted bugs and the findings

The last summary is in [benchmarks/results/simulation.txt](../benchmarks/results/simulation.txt). It counts the paths
that the runs reached. What they found is in [commit.md](commit.md#what-the-simulation-found).

## What is real

| real | modelled |
|---|---|
| `Coordinator` and all its parts, `Member`, the planner, `judge`, `Tenure`, `Stopwatch` | the two shells, the clerk, the trainer, the writer, the host |
| the catalogue, manifests and the history's log | the store's bytes, etcd, the network, tensors |

Each model names the file that it follows. When that file changes, the model has to follow by hand. That is the weak
point, and the tests against real processes cover it.

**State.** A tensor is an integer. A micro-batch's pass is a hash of every state that it went through, a gradient is
the sum of its passes, and the next state is a hash of the state, the gradient and the verdict. A step is computed by
layer and micro-batch, with the owners that the real layout names. The truth is the same arithmetic in a plain loop.

**The store.** The catalogue is blocking code, and its races lie between two of its requests. Threads would give up
repeatability, and a copy as a generator would not be the real code. So a request may raise an exception that stops
the function. Later it runs again from its start, and gets the recorded answers up to where it was.

**Faults.** There are 31 kinds. Most runs draw only a few, so that the same ones meet again and again. A fault
usually waits for a coordinator's Nth effect or message and not for a time, which puts it in the middle of a broadcast
or next to a seal. After two to nine faults all is mended, and the run must finish within 60 deadlines. In about one
run of ten a worker stays frozen, or a cut stays, and it must finish all the same.

## The checks, and the proof that they can fail

Each bug is planted alone, by patching the real code or a model. `test_simulation.py` fails unless the named check
catches it within 3,000 seeds.

| check | says | planted bugs that it catches |
|---|---|---|
| `commit` | nothing is applied without a decision, or decided without every vote | apply before the decision; decide without a lost worker's vote |
| `fencing` | a worker moves only to a later halt or to its next turn | an old generation accepted |
| `saves` | after every change to the store, the newest save is whole, right and no older than any reported; so is what gets restored | manifest before a shard; a silent fall back to an older save; shards of a save under way cleaned up |
| `replicas` | what a worker applies or loads is the true state | a skipped micro-batch; no self-check; none between vote and update |
| `exact` | every step event, repeats too, has the true hash, loss, norm, count and examples | replicas' hashes not compared |
| `history` | no step up to a reported save is missing from the store's history | a failover drops unrecorded steps |
| `deadline` | the silent and the stuck are out within a deadline of the coordinator's true running time; so, later, are the deaf and the cut off | the silent never evicted; the deaf waited for; cuts ignored |
| `healthy` | nobody is evicted for the coordinator's own freeze, death or clock | a paused coordinator blames its workers |
| `liveness` | the run finishes | the evicted never return |
| `hand-over`, `failed` | hosts that only leave lose no step; a run fails only for a save that was damaged on purpose | none, but each found a real bug |

## Wrong guesses

- We expected bugs in the commit. There were none: they were in waiting, in restoring and in the store.
- A cut that is always mended hides a hang. The deaf worker showed only once some cuts were left for good, and then
  in 48 of 8,000 runs.
- Some early violations were the simulation's own. Hosts that looked for a coordinator only ten times a deadline
  made healthy workers late, and so did a coordinator that woke without renewing its lease at once.
  A bit that flipped in a layer before its first hash, or in the only witness of a wrong
  update, cannot be found by any rule, and those two are no longer injected.
- "A lost order is not repeated" was a planted bug until the deaf were evicted. Since then runs finish in spite of it.

## Left out

`--from-save`, workers of unlike memory, hosts' bulletins, workers' evidence, a write that lands long after it was
given up, and more than two hangs or corruptions in a run, for which the coordinator rightly blames the job.
