# Forks: `--init-from`

**Problem.** A run's job was fixed for good. After a loss spike nobody could go back and lower the rate, and [dropping the older arithmetic](one-arithmetic.md) needed a way to carry a run on.
A fork must not change its parent or depend on it, and must start from many hosts at once and after a crash.

## Where the first state comes from

| option | why not |
|---|---|
| Point at the parent's checkpoint, and pin it there | It writes to the parent, and breaks when that is deleted. |
| Copy the files | A checkpoint holds the groups' settings and the scheduler's state, so the parent's rate would come back in silence. |
| Let the workers load the parent's state, change it, and save at once | It starts as fast as a resume. But the coordinator would restore a state whose hashes it does not know, and every failure until the first save would need the parent. Not built. |
| **Write the fork's own checkpoint first** | Chosen. The workers and the coordinator do not know of forks. It also converts older formats. |

The price is one pass over the checkpoint. With 1.2 GB of state, on three cores of a busy machine, `started` came after 10.8 and 10.3 s for a fork, and after 6.2 and 7.4 s for a resume.
With shared verdicts and 0.3 GB of state, the first step came after 6.7 to 8.4 s for a resume, 8.5 to 10.1 s for a fork, and 11.0 to 11.2 s for a fork with another rate, which gets all checks. Those are three runs each, on two busy cores.
A scheduler is stepped through the parent's steps for each layer state, which is slow for millions of steps.

## Many hosts

A lock needs a timeout, and a slow copier looks dead. If each host copied everything, 1,000 hosts would write 1,000 copies. So the checkpoint is cut into parts of 256 MiB, which the hosts take in random order.
Shards are named by their contents, and a part's list is created once. The creation of `run.json` then decides between hosts that saw different newest checkpoints.

Deleting the files after finding damage was rejected: one host with a bad mount could delete what another is committing. So a checkpoint of several parts is checksummed before the first write.
Hosts that start at the very same time each do that, which is the part that does not scale.

The first checkpoint is kept for good. Without it, going back after an early finding would mean step 0, and the builders' weights.

## Which settings win

PyTorch's optimizers only read their settings, so the fork's replace the saved ones. An optimizer of the user's may keep state there, as Prodigy does.
Its setting is replaced if the job has changed it and the optimizer has not, kept if the job has not, and refused if both have. The parent's first values come from its fingerprint.

Comparing the schedules' fingerprints was not enough: a `LambdaLR` that first differs at the fork's step has the same one. So the new schedule is always replayed.

## What was tried

- 11de66a trained 81 optimizers and schedulers of `tests/jobs/exact/` for four steps. The unchanged fork of each had the bits of 11de66a's whole run.
  With the sealed update, 22 of those jobs are refused as they stand. The other 59 still have those bits, and so have 62 forks of runs in the new format.
- A parent that saved every step, some 50 times a second, was forked twice while it ran. A checkpoint that is pruned while it is read is given up for the newest, up to ten times.
- `reference` first copied in a child process. That hung on S3, whose client does not survive a fork of the process.

## Positions, ramps and `--weights-only`

A position is a fork's offset plus a table of batch sizes. Layouts are planned for the largest step, and a smaller one takes the first micro-batches of the same routes, so no message changes.
The integer sum's shift follows each step's own count. Otherwise raising `steps`, and with it the largest batch, would change earlier bits.

`--weights-only` is no checkpoint of step 0. An optimizer that copies the weights as it is made, for master weights or an average, would then hold the builders' random ones.
Instead each layer is built with the parent's weights, before its optimizer.

## A fork still starts later than a resume

Threads now read, hash and write shards while the main thread builds layers. With `benchmarks/jobs/wide_state.py` (1.2 GB, two workers on 8 cores), a fork's first step came 3.0, 5.7 and 4.1 s after a resume's before,
and 1.1, 4.7 and 3.7 s after. That is within the noise. The whole copy is still written and synced before any worker starts.
To close the gap, workers would have to load from the parent while the copy is made.
