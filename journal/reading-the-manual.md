# Using the manual as a newcomer

Does the manual suffice for someone who knows PyTorch and has not seen the source? An independent reader, a model, tried it at `10f0a611`
with only the README, docs/ and `--help`. Every task succeeded, and no result was wrong. It lost its way in the places below,
and we mended each with a sentence in place, in preference to a glossary or a new page.

## What it tried

1. It wrote a character-level transformer with dropout, tied weights, two optimizer groups, a `LambdaLR` and a held-out set. The first attempt was accepted.
2. It trained on four workers in two stages, stopped at step 93, and resumed with two `join` commands and an etcd of its own, on loopback. There it killed a worker.
   All 600 steps and 7 evaluations equalled the reference's.
3. The schedule had a planted rate of 1.5 at step 451. It replayed the spike, and forked from step 390 without it. The fork equalled the reference of the mended job.
4. It took a copy of the run back with `--from-save 390 --keep-every 50`, and added a host at the `token://` address. The final hash was the same.
5. It exported the fork, and loaded the weights into its own module, which gave the run's held-out loss of 2.6371.

It did not try S3, Slurm, Kubernetes, Hugging Face models or separate machines, and judged no speed.

## Where it got lost

| place | what happened | change |
|---|---|---|
| Getting past the spike | It tried `--from-save 390` with the mended job. The refusal advised a fork of the newest checkpoint, which was after the spike. | The message names `@STEP`, and the page says that going back cannot get past a bad step. |
| Choosing the step | Only steps 93, 390 and 600 had checkpoints, and the loss spiked one step after the rate. | The page advises `--keep-every` first, and explains the delay. |
| Killing a worker | `status --json` has no `workers` at its top, and its first `pid` is the coordinator's. | The page says `layout.workers`. |
| Loading the export | `load_export` refused its own module, and said only to build the job's layers. | The page and the message say to wrap the module's parts in `nn.Sequential`. |
| Reading `verify` | "593 of 600 steps have full evidence" looked like a failure, and the first promise had another name than in the README. | The page explains the count, and `verify` uses the README's name. |
| Starting a cluster | It had to guess etcd's second port, where the `token://` address goes, and whether `--stages` counts for one host. The etcd that comes with Unbroken drew a warning. | The page says each. |
| Words | Shard, manifest, schedule, `1 + 2 workers` and `zb-v` were not explained. `--dashboard PORT` gave no secret URL. | Each is explained. |

## What remains

- `--init-from DIR --from-save 390`, where DIR's newest checkpoint is of step 600, is refused only after the fork has been made. The new directory then holds a fork of step 600.
- A host that joins an `unbroken run` advises upgrading that run's own etcd.
- The display says "1 workers".

## Promises that had been cut

The reader then compared the new pages with a list of the old manual's promises. These went back in: a checkpoint survives a loss of power, a bad `snapshot.json` does no harm,
older runs open and are not changed by reading, copies in `TMPDIR` leave room and are deleted, a refused fork writes nothing, two hosts load the held-out set,
`history` has no gap in a live run, and the design's size of 1,000 hosts.
