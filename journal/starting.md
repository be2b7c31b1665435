# From the command to the first layout

**The problem.** After all 64 hosts of [rack](rack.md) were killed, the first layout took 31 s, where the target is 15.
Every host that returns from a crash pays most of that too. We timed `unbroken run` with rack's model and a batch of
two, pinned to one core of a shared machine. Those virtual machines were slower, and **we have not repeated it on them**.

| seconds | before | after |
|---|---|---|
| importing PyTorch, and what its first update imports | 2.2 | 1.8 |
| the survey of 34 layers | 5.9 | 2.9 |
| election, worker, and building or loading the layers | 0.2 to 0.3 | 0.2 to 0.4 |
| **to the first layout, at a start** | 9.7 | 6.2 |
| **the same from a save**, two runs | 8.7, 9.3 | 5.8, 6.0 |

The first two rows were timed by themselves. The last row's "after" is without the quicker imports.

## The survey

It does three things: it times each layer, tests whether it can be made exact, and hashes what it computes. A host is
refused if a hash differs from the run's. A block took 157 ms, and its hash needs only one pass and one update.

| option | a block | |
|---|---|---|
| Time and test three layers of a make, and only hash the rest. | 56 ms | Chosen. Every hash is what it was, so a host is refused exactly when it was before. |
| Keep the times in the store. | | After the above it would spare four full probes, about 0.4 s. Not built. |
| Hash only the weights and the forward pass of the rest. | | A host whose backward pass differs only for some inputs could get in. Not built. |
| Skip the survey if the job's files, the kernels and the examples are as recorded. | | It would miss a changed library or configuration file. Not built. |

Layers are of one make if their builder, the forms of their inputs and weights, and their optimizer's settings are the
same. What we gave up: a layer that is inexact only for inputs which none of the first three saw is no longer refused
before step 1. One that changes a weight or a buffer still is.

## The imports

Python's collector took a fifth of their time, so it is off until they are done, which leaves 6 MB of garbage. Half of
the rest is `torch._dynamo` and SymPy, which PyTorch imports for any optimizer. We found no way round that short of
patching it.

## Waiting for more hosts

A cold start waited for a pause in the arrivals that grew with the crowd: 5 s from 60 hosts on. But the larger the crowd,
the less one more host adds, and the more hosts stand idle for it. A latecomer misses about two steps, and a step
takes nearly twice the ideal. So with `n` workers a wait pays while `n` times the wait is under four ideal steps. We allow
six, since one pause says little about the next. On rack that gives 2 s at 32 hosts, and the least, 0.5 s, at 64. This is
reckoned, not measured.

## Wrong guesses

- That loading the save mattered. It added about 0.1 s.
- That phases could overlap. On one core, the imports and the survey leave it no idle time.
