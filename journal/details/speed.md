# Speed in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

## How work is balanced

| when | what moves |
|---|---|
| before step 1 | Each host's checks time the layers, and the first layout follows those times. |
| within a step | A worker that falls behind offloads micro-batches to replicas that are ahead. |
| between any two steps | Each worker's share of its stage's micro-batches follows its measured speed. |
| when workers come or go, or a speed has changed for long enough | A new layout moves layers and workers between stages. All workers pause for it. |

A calm run keeps its layout. A better one is adopted only once it would have saved twice what the change costs, so a brief slowdown moves nothing but micro-batches.
Its first steps are then compared with the last of the layout before. If they are clearly slower, the run goes back.
If they are no faster, the next change has to promise more than this one did, until workers come or go, or a worker's speed jumps.

Every step ends with the first stages' all-reduces. So on more than 16 hosts, those stages may get fewer layers and the fastest hosts.

## The network

A worker sends each activation and its gradient once, and about 8 bytes a step for each parameter that it holds. Both are packed without loss.
Where traffic shares a host's only core, those bytes are its main cost: about 10 ms a megabyte on the [benchmarks'](../../benchmarks/README.md) virtual machines.
More `--stages` send fewer parameters' sums, and more activations.

## Checkpoints and export

`python benchmarks/checkpoints.py billion` (or `llama-12`) measures these. The figures are of three runs on an AMD EPYC with a local disk.

| | seconds | a plain copy |
|---|---|---|
| Training waits for a checkpoint of a billion parameters (12.6 GB, four workers). | at most 0.03 | 0.45 to 0.69 |
| `export` of those weights | 5.7 to 6.8 | 3.1 to 3.9 |

A checkpoint every 10 steps costs llama-12 0.2 to 0.5% of its processor time, with the work in the background.

## Two-way pipelines

A two-way (bidirectional) pipeline, as in Chimera and DualPipe, sends half of the micro-batches through the workers in the opposite direction. That
halves the time that the pipeline takes to fill and drain. With `--stages 8`, the model is still cut into 8 stages, and each micro-batch
still passes through 8 different workers. But each worker holds two stages: the first and the last, the second and the seventh, and so on.
So the `layout` event shows 4 sets of layers, and each worker has up to twice the state and twice the all-reduce traffic.

`--schedule auto` chooses a two-way pipeline only if it fits `--memory`, and only with at least 6 replicas of every stage. It then keeps that pipeline down to 3. On a single machine,
one layer must also take more than a stage's share of the time, as a large vocabulary's head can. There must then be fewer than 6 workers for each stage, and no layer's output may exceed 2 MiB.
Give `--schedule zb-h1` to keep one stage per worker, or `--schedule two-way` to ask for it at any size at which no worker needs over half of the micro-batches.
