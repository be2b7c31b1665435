# Starting faster: from the command to the first layout

After all 64 hosts of [cluster-64](cluster-64.md) were killed, the first layout took 31 s, where the target is 15, and every host that returns from a crash pays most of that too.
Most of the time went into importing PyTorch and into the preflight, which tests and hashes every layer. We could skip checks by trusting what an earlier start had stored,
or make the same checks cheaper, and we chose the second. In two rounds of work, a resume on one core went from about 9 s to 3.4 s, and every host still compares every hash.

We timed `unbroken run` with cluster-64's model and a batch of two, pinned to one core of a shared machine. The cluster's virtual machines were slower. This is the first round:

| seconds | before | after |
|---|---|---|
| importing PyTorch, and what its first update imports | 2.2 | 1.8 |
| the preflight of 34 layers | 5.9 | 2.9 |
| election, worker, and building or loading the layers | 0.2 to 0.3 | 0.2 to 0.4 |
| **to the first layout, at a start** | 9.7 | 6.2 |
| **the same from a checkpoint**, two runs | 8.7, 9.3 | 5.8, 6.0 |

The first two rows were timed by themselves. The last row's "after" is without the quicker imports.

## The preflight

The preflight does three things: it times each layer, tests whether the layer can be made exact, and hashes what it computes. A host is
refused if a hash differs from the run's. A block took 157 ms, and its hash needs only one pass and one update.

| option | time for a block | result |
|---|---|---|
| Time and test three layers of a kind, and only hash the rest. | 56 ms | Chosen. Every hash is what it was, so a host is refused exactly when it was before. |
| Keep the times in the store. | | After the above it would spare the full test of four layers, about 0.4 s. Not built. |
| Hash only the weights and the forward pass of the rest. | | A host whose backward pass differs only for some inputs could get in. Not built. |
| Skip the preflight if the job's files, the kernels and the examples are as recorded. | | It would miss a changed library or configuration file. Not built. |

Layers are of one kind if their builder, the shapes and types of their inputs and weights, and their optimizer's settings are the
same. What we gave up: a layer that is inexact only for inputs which none of the first three saw is no longer refused
before step 1. A layer that changes a weight or a buffer still is.

## The imports

Python's garbage collector took a fifth of the imports' time, so it is off until they are done, which leaves 6 MB of garbage. Half of
the rest is `torch._dynamo` and SymPy, which PyTorch imports for any optimizer. We found no way to avoid that short of
patching PyTorch, which the second round did.

## Waiting for more hosts

A cold start waited for a pause in the arrivals that grew with the number of hosts: 5 s from 60 hosts on. But the more hosts have arrived,
the less one more adds, and the more hosts stand idle for it. A late host misses about two steps, and a step
takes nearly twice the ideal step (that of a plain loop on every host). So with `n` workers a wait pays while `n` times the wait is under four ideal steps. We allow
six, since one pause says little about the next. On cluster-64 that gives 2 s at 32 hosts, and the minimum, 0.5 s, at 64. This is
calculated, not measured.

## The second round

On cluster-64 the first layout now came 16 and 19 s after the hosts' return, with 42 and 53 of the 64 workers, and its step
took 9.3 and 8.0 s where the usual step takes 5.4. A first start, which reads no checkpoint, mostly had its layout after 12 to 17 s.

We resumed cluster-64's model from a checkpoint as before, three versions in turn, six times each after a warm-up. The machine was
busy, so these are medians, with the range. The hashes of the steps were the same in all.

| | to the first layout, s | to the first step, s | page faults until the layout |
|---|---|---|---|
| after the first round | 5.7 (5.2 to 8.0) | 8.3 (7.3 to 11.8) | 231,000 |
| similar layers checked in one process | 4.4 (3.9 to 9.0) | 6.9 (6.3 to 13.1) | 86,000 |
| and no compiler imported | 3.4 (3.3 to 4.8) | 5.9 (5.3 to 8.9) | 67,000 |

**One process for similar layers.** Each of 34 processes paged in its own heap and its own mapping of PyTorch's code. Now
consecutive layers from one builder share a process, until it has grown by an eighth of a worker's memory.
Another builder still gets a fresh process, so a layer that works only after another kind has been built still fails before
step 1. A layer that is only hashed also skips its forward pass on the second micro-batch, which went into no hash.
Every host still computes and compares every hash. Seven tenths of the preflight's 1.7 s are now passes.

**No compiler.** An optimizer imports `torch._dynamo` only to mark what must not be compiled. `host/compiler.py` (at commit `fae5830`) bypassed
those marks in PyTorch 2.13, for as long as nobody had imported the module. If the preflight saw a job import it, as with
activation checkpointing, it was imported before the workers were forked. Such a job paid for the import up to three times
at a host's start, where it had paid once. This patch has since been removed (bc2b0dc), to use less of PyTorch's private API.

| not built | why |
|---|---|
| A stand-in for `torch._dynamo` that imports it on first use. | It would change the order of PyTorch's circular imports for every job that needs them. |
| Take the layers' times from the store, and examine no layer. | It would spare about 0.4 s, and a job that was edited into an inexact one with the same hashes would get in. |
| Check only a worker's own layers, or check while the first step runs. | The first is less strict. The second would let an unchecked host's tensors into the step, for 0.9 s of passes at most. |
| Touch a worker's memory while it waits for the first layout. | Here the first step took 0 to 0.9 s more than the second on a quiet core. But the slowest hosts, for which all wait, have no idle time. |

## Reading the checkpoint

Every replica used to read its whole stage, which is 640 MB on cluster-64 and 10 GB at 1,000 hosts, from one server. Now one worker of
a data-parallel group reads, and each worker that has a layer state passes it on to two more. Of 16 workers in two groups, all used to read 24 MB of
files up to the first layout. Now two read 25 MB, and the others 4, none of it from the checkpoint. If a load fails, twice as
many workers read at the next attempt, so a reader that cannot reach the store does not stop the run.

We did not have each replica read a share. A shard holds tensors of every layer of the stage that wrote it, so shares
would fit only the layout of that time.

## Reusing what the last run knew

The run's status file now lists the workers' speeds by host, and a coordinator that starts after a crash of all hosts reads it.

- The micro-batches of the first steps are assigned by those speeds, clamped between 0.5 and 2. The hosts of cluster-64 differ by a factor of 2.1, and the
  steps after the two restores took 6.3 to 7.0 s with all 64 workers, until the speeds were known again.
- The coordinator waits for no more hosts once nine tenths of the last run's workers are back, which spares the last pause of 0.5 s.

Both gains are calculated, not measured: one machine has neither unequal hosts nor many of them.

## Wrong guesses

- That loading the checkpoint mattered, which on one machine added about 0.1 s. And then that it did not: on cluster-64, layouts
  came 1 to 6 s later with a checkpoint than layouts of that size without.
- That phases could overlap. On one core, the imports and the preflight leave it no idle time.
- That the preflight's time went into its tests. Much of it went into forking.
