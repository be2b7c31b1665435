# Testing the code on readers

The redesign was for readers, so we tested it on two who know PyTorch and had never seen the repository. Each was asked how a step commits, how a dead
worker's micro-batches are recomputed, and which files to change for a new schedule and for a new device. Both answered all four correctly. The first
listed 38 things that confused them. After we had mended most of those, the second listed 25, which we treated the same way.

## What misled them

| the text said | the reader took it to mean | now |
|---|---|---|
| a generation is "like a term in Raft" | that it is the election's term | The architecture page gives its three parts. |
| "the commit point" | a durable write | `coordinator/commit.py` lists what a decided, agreed, recorded and saved step survives. |
| "sums gradients as integers" | lossy quantisation, or integers throughout | The README and the architecture page say where rounding happens, and how many bits remain. |
| `balance`, `spared`, `keepers`, `without_groups`, `apart`, `judge`, `deaf` | load balance, hot spares, and so on | `checksum`, `cannot_write`, `resuming`, `force_zeromq`, `preserve_local_sums`, `combine_step_stats`, `coordinator_silence` |
| "add the schedule's traits" | that nothing else is needed | The recipe names `schedule_of`, which could silently have dropped a new trait. |
| "forward passes go first" | GPipe | `plan/scheduler.py` shows a timeline of 1F1B. |

**Wrong guess:** that our corrections would be right because we knew the code. Three of the second reader's first seven findings were sentences that we had
just written for the first, and that the code contradicted.

## What we left

- Following `train_step` down takes 12 files. The readers opened 23 and 21, because they also followed the coordinator's side and the code that drives the generator.
- "Update" means both an optimizer step and a logged gradient, and "attempt" is used for steps and for checkpoints. The docstrings now say which.
- The event loop in `worker/pipeline.py` returns a union of three types. Tagged work items would read better, but it runs for every pass and message.

## The size of the source

We wanted `src/` to shrink. It did not: the code is level, and the explanations grew.

| lines of Python in `src/` | fae5830 | after the redesign |
|---|---|---|
| code, with imports | 19,293 | 19,276 |
| docstrings and comments | 2,915 | 3,507 |
| blank | 4,450 | 4,667 |
| all | 26,658 | 27,450 |

Three further passes, each over some of the packages, aimed at several hundred lines and cut 179, 49 and 51. They found almost no dead code. The apparent
duplicates in the preflight differ on purpose, in what they refuse. The device interface and its CPU class added 200 lines, and `torch_private.py` 155. What would shrink it further is
removing a feature: a default run needs neither the torch.distributed backend (884 lines) nor the dashboard (503).
