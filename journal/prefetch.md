# Token shards, mixtures, and loading ahead

A repair needs any micro-batch on any worker, so all three must keep random access and have no state.

## Loading ahead

Loads ran inside the forward pass, so loading as slow as the compute doubled the step.

| option | outcome |
|---|---|
| A thread | Rejected. Loads and layers draw from the same global generators. |
| A fork of the worker | Rejected. It would share the data set's sockets and pools with a worker that still loads offloaded micro-batches and the held-out set. |
| A new interpreter that loads the job itself | Chosen. It takes some seconds and about 340 MB, so it starts only once the worker has measured that it pays. |

The loader is only a cache. If a load raises there, or the process dies, the worker loads the batch itself, so errors, retries and disputes needed no new case. Each batch brings the pins of the files that it read.

`benchmarks/jobs/slow_data.py` on a 32-core EPYC, with each worker's loads set to the time of a whole step with free loading. The figures are the mean of the second half of the steps, over that with free loading. All runs had the same bits.

| workers and cores | before | after |
|---|---|---|
| 1 on 3 | 1.98, 1.76, 1.98 | 1.098, 1.094, 1.095 |
| 4 on 9 | 1.98, 1.78, 1.92 | 1.14, 1.14, 1.19 |

So four workers miss the goal of 1.1. That was not profiled. The loader adds pickling to a load that is already as long as a step, and an offloaded micro-batch is loaded again by the worker that takes it.
On an overloaded machine, a loader later took 150 ms of processor time a step for loads of 137 ms, so it alone would use up the goal there. With warm caches, collating, hashing and encoding take only 1.1 ms of that.
The checker also loads two batches in every step of a small model, and so needs most of a core.
One worker on 2 cores of a busy machine got 1.24 and 1.34, since the checker wants the second core too.
A shorter switch interval in the loader is meant to keep its sending thread from waiting for the GIL. It showed no gain on those 2 cores, and was not timed by itself on more.

### The loader was deleted

It is last in `e10640cc`. "Only a cache" was the wrong guess: a load is the job's own code, and the job may rely on the process in which it runs.
Three watches were added in turn, and an independent tester got [wrong bits past all of them](bugs/loader-trains-wrong-bits.md) with ordinary jobs.

| option | outcome |
|---|---|
| Watch the worker too, for what the loss and the layers write, and watch the environment | Rejected. Each watch so far had left a way round it, and none sees state in C or in another process. |
| Have the worker repeat a share of the loader's loads | Rejected. That samples, and a job may depend on one batch in a hundred steps. |
| A loader that only reads `TokenShards`, and runs none of the job's code | Exact, but not built. Those loads take about 4 ms a step on a disk. It would pay on S3. |
| A flag by which a job declares its loads pure | Rejected. A wrong declaration would train wrong bits in silence. |
| No loader | Chosen. |

The cost is the whole time of the loads, so a step whose loads are as slow as its passes takes twice as long, as in the column "before" above. The worker also hashes new blocks of data itself.
`benchmarks/step_time.py benchmarks/jobs/slow_data.py --workers 4 --set seconds=0.003` has 48 ms of loads in each worker's step. On 10 cores of a 32-core EPYC, in turns, with other benchmarks on the other cores:

| | ms a step |
|---|---|
| with the loader | 254, 253, 243 |
| without | 302, 305, 292 |

## Token shards

Finding the touched pages of 10,000 mapped shards took 10 ms a step in one system call. `TokenShards` therefore maps nothing: it reads with `pread`, and says which bytes it has read.
These are milliseconds of one thread for the loads of a step of 64 examples, on a busy machine:

| data set | without pins | blocks pinned already | every block new |
|---|---|---|---|
| 10,000 `numpy.memmap`s | 3.1 | 19 | 44 |
| `TokenShards` on the same files | 2.6 | 3.7 | 55 |
| tensors in memory | 2.8 | 3.3 | |
| the same, with the shuffle's round keys cached | 1.9 | 2.6 to 3.1 | |

A job that maps its own 10,000 files still pays the scan.
A tiny GPT's step showed no change beyond the noise: 61, 60 and 45 ms before, and 57, 48 and 50 ms after.
An audit hook that runs no Python while nobody listens saved 0.07 microseconds an event, and was dropped before any commit.

S3's client hangs in a fork of a process that has used it, and the preflight forks the loaded job. So each process reads S3 through a small helper. Objects are pinned by size and ETag, which costs one listing.

## Mixtures

Random draws would need all earlier draws to know a source's next index. Evaluating the weights at every position would take minutes for a billion examples.
So the run is cut into stretches that grow with the position, to 1/1024 of it, and are halved wherever the weights at their two ends differ. A switch is then exact, and position 10^12 takes under 100,000 calls.
Each stretch gives whole turns to the sources that are furthest behind their share. The job's shuffle would scramble the positions, so a mixture is read in order and shuffles each source itself.
