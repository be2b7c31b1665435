# The promises, checked on version 0.3

This audit ran on a branch that was never merged. Its additions to the recorder and to the list of promises are not in tests/audit/.

An independent audit compared what the requirements and the manual promise with what [the recorded audit](../tests/audit/README.md) checks. The list of promises ended before forks, pins and recipes.
It now has [84](../tests/audit/PROMISES.md). Of five faults that the audit should have had, it had two, and those only in part.

| fault | before | now, in every run | the trace that it took effect |
|---|---|---|---|
| A fork | never | The cluster moves to a fork of a random checkpoint, often with a loss of power during the copy. The parent is deleted, and all later faults strike the fork. | The fork saves, and the parent's files are compared. |
| A loss of power | only a kill | The directory store and the hosts' disks are ext4 images, which are shut down without a flush. | A line that was not synced is gone. |
| A full store | on S3, by chance | The image is filled, or S3 refuses every upload. | The run's warning names the lack of room. |
| Steady churn | never | Two of six hosts are replaced every 10 s. In 6 of 10 runs on S3, a shard takes 4.5 to 15 s. | The replaced hosts are counted. |
| A flipped bit | by chance | One weight of one worker changes in a pass or an update. | The job logs it. |

As a control, one run had `fsync` turned off. Its loss of power took the whole run, and the audit failed.

## What it does not show

- ext4 commits all pending changes of names at any `fsync`, so a missing sync of a folder can go unseen. The S3 server and etcd keep their writes.
- The audit's fork changes nothing, so that one reference serves both runs. Forks with another recipe met only stops and kills of the whole run, on one host.
- It has six hosts on one machine, and one small job in float32. It has too few workers for the order of passes that layouts of over 16 get. It does not use `--keep-every`, `--checks all`, a network file system or a GPU.

## Earlier runs

Another tester ran these, without the five faults.

| commit | seed and store | result |
|---|---|---|
| 58d6d657 | 6101 directory | held |
| ad8a4ada | 6111 and 6114 S3 | held |
| ad8a4ada | 6112 directory | **Broken.** [An old checkpoint was reported again](bugs/old-checkpoint-is-reported-again.md), and [two healthy workers were evicted](bugs/notices-evict-training-workers.md). |
| ad8a4ada | 6113 directory | **Failed.** The stop was right, but it doubted too many steps: see below. |
| b238dfe9 | 6112 directory, 6117 S3 | held. The timing differs, so that proved neither bug fixed. |

Seeds 6115 and 6116 were stopped at their start. That tester's own storms, seeds 6101 to 6110 at commits up to 115858f7, had the bits of 11de66a and lost no checkpoint. In 6106 a step took 32 s, probably from the machine's load.
6110 warned of a step that is computed again from a checkpoint, with no `restored`. Edits of pinned code gave ten wrong answers and four wrong refusals, and a run failed under `ulimit -d`. Those were fixed, and tried again.

## The first pass

Each run had four cores, beside other work.

| commit | held | the others |
|---|---|---|
| e35c47f0 | 7001 and 7004 directory, 7003 and 7006 S3 | **7002 on S3 broke P72:** no checkpoint in churn. 7003 held that limit of 90 s with a gap of about 84 s. |
| 451496c6 | 7005 directory, 7007 S3 | |
| 25136f85 | 7008, 7010 and 7012 directory, 7011 S3 | **7009 on S3 failed** by the checker's mistake about `replay`. So did 7002, which was repeated after the fix and saved in time. Both records pass the corrected checker. |
| 8b09445b | 7014 and 7016 directory, 7013 and 7017 S3 | 7015 was never started. |

**A slow S3 server never got a checkpoint.** The client gave up on an upload after a fixed 10 s, and called the store full. Seed 7002 went 117 s without a checkpoint, and a restore then undid 232 steps.
[That is fixed](bugs/slow-s3-never-saves.md). The episode was not changed.

### Where the checker was wrong

- **Seed 6113.** A host made steps 141 to 147 alone, and its updates were proved wrong at steps 180 and 181. The run cannot know when that fault began, so it rightly stopped, as the manual says.
  The checker now allows that stop only if the record shows both the lone steps and two wrong results. The advised resume must then give the reference's bits.
  But the system was wrong too: it extended the doubt to steps 11 to 13, which a sound host had made alone. We first let that pass, and a second reader did not. The checker now fails it.
- **`replay` in a fork.** It rightly named the worker whose bit was flipped. The checker allowed that by three lines of the output, of which a fork takes one, and for any worker.
  It now reads all lines, and allows only workers on which the job logged a wrong result.

## As a user

Scripts made random sequences of starts, stops, kills, forks, goings back and exports, with a job that has most new fields. They compared every step with a reference, and the kept checkpoints with the manual's rules.
Others tried single cases of forks, exports, edited shards and changed variables. No step of an unchanged job had other bits, and the newest checkpoint was never lost.

| finding | outcome |
|---|---|
| `verify` failed a sound fork with `--weights-only` that kept a checkpoint with the number of its parent's. | Fixed. |
| A resume took another setting from a variable whose name the job composes, or finds by a prefix. | Both cases are refused now. |
| `--from-save` with a lower `steps` was refused for other data, if the batch ramps after that step. | Fixed. |
| After `--from-save`, later checkpoints of `--keep-every` are deleted as the run passes them, and are not saved again if N has changed. | Left as it is. They can be recomputed. |
