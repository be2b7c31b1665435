# Do the arguments for the remaining bugs hold?

A loss or a wrong answer may stay only after a real attempt has failed, or with a proof that no fix exists. A cost in speed or room is no such proof.
An independent reader, who wrote none of the code or the arguments, held each entry to that rule. The verdicts come from reading, unless a row names a run. No fix that is named here has been tried.

## Lost work and wrong answers

These are the cases that the project admitted at e10640cc. Three more are fixed: thousands of small layers in a stop, a lost call of `after_update`, and an `optimizer` that acts only above some size.

| case | verdict |
|---|---|
| [A stop in a long update](bugs/stop-in-a-long-update-saves-nothing.md) | Fixed by a copy before every update, given [room in `TMPDIR` or in memory](bugs/long-update-without-room-in-tmpdir.md). A checkpoint before every update of a worker with neither stopped training in an outage of the store. **Left:** replicas that update in turn. |
| [A wrong replica in an emergency checkpoint](bugs/gaps-in-emergency-checkpoints.md) | Fixed: after a tie, the step before is saved. So it is for [a tie that the coordinator has seen](bugs/tie-drops-the-earlier-step.md). |
| [A frozen cluster and a starting host](bugs/frozen-cluster-loses-the-run.md) | Stands. Any wait has an end, and a freeze can outlast it. |
| [A first host without its mount](bugs/late-mount-and-an-emptied-etcd.md) | Stands. Both proposed rules refuse sound clusters. |
| [Everything that knew of a checkpoint is lost](what-remains.md#proofs) | Stands. |
| [A late finding, after a full store or among many lost hosts](bugs/full-store-drops-the-reserve.md) | Stands for a store that is too small. Fixed among many lost hosts, where the default now keeps a fifth. |
| [A rare miscalculation](bugs/sampling-misses-rare-faults.md) | Stands for any sampling. `--checks all` closes it, and is off only for its cost. |
| A host that goes wrong in every step, and leaves within 32 (the same entry) | [An attempt](bugs/wrong-host-leaves-before-its-check.md) let a slow host hold up every step. Its last step is now checked when it leaves, if another machine holds its stage. |
| A stage with no room for a witness (the same entry) | [An attempt](bugs/updates-without-a-witness-were-sampled.md) exceeded `--memory`. A spare now serves. **Left:** a witness that keeps the stage on its disk. |
| [A bar is forgotten](bugs/bar-for-wrong-results-is-forgotten.md) | Fixed for a machine. [A bar of one host](bugs/bar-of-a-host-ends-with-its-process.md) ends with its process. Passing it on worked in one case of three. **Left:** keep the hosts beside it in the ledger. |
| [A finding is lost in a stop without the store](bugs/finding-lost-in-a-stop-without-the-store.md) | Stands. Nothing that was written survives. |
| [A layer acts on the clock](bugs/layer-reads-the-clock.md), or [on a count](bugs/count-that-no-trial-reaches.md) | Both stand. |
| [A file that only some steps read](bugs/file-of-a-later-pass-is-not-pinned.md) | Now pinned when a pass first reads it. A short text that is edited during the run still passes, since a sound job may be steered by one. **Left:** reads in C, caches, and files that have moved. |
| Data from a server, a written cache or C (the same entry) | Now pinned by a second read with a fixed seed, for up to a million examples. Pinning those that ask for the step was tried, and stopped a sound job. |
| A fork of a run of 0.2 cannot compare code | Stands. The code was never recorded. |
| The upgrade drops what etcd remembered | [Fixed.](bugs/upgrade-drops-etcd-s-memory.md) |
| [The check of shifted labels](bugs/labels-of-wrapped-and-denoising-models.md) | Fixed for a wrapped first layer, and now by the loss's gradient for a loss without `cross_entropy`. |
| [A copy that is synced both ways](bugs/synced-copy-joins-the-original.md) | Stands. |
| [A restore after one of a stage's two machines is lost in an update](bugs/tie-dies-with-all-who-knew.md) | Stands. Without it, an update with no witness would count. |

## Other bugs

| entry | verdict |
|---|---|
| [pairs-look-like-wider-tokens](bugs/pairs-look-like-wider-tokens.md) | The bytes can be the same, but the check reads only the first 1,024, and knows nothing of the job. **Left:** accept the stated type if the wider one does not fit the size or a later block, or gives ids beyond the model's embedding. |
| [killer-that-acts-as-a-memory-limit](bugs/killer-that-acts-as-a-memory-limit.md) | Stands. The two look alike, and pausing would break the promise that a lasting fault of the job ends the run with status 1. The entry has the argument. |
| [first-load-of-the-job-hangs](bugs/first-load-of-the-job-hangs.md) | Stands after an attempt: to begin an idle load again hung a sound job, whose lock stayed behind. |
| [generation-beyond-a-double](bugs/generation-beyond-a-double.md) | Stands. The number is exact and documented, and a string would break readers that compare it. |
| [room-for-four-is-not-always-enough](bugs/room-for-four-is-not-always-enough.md) | Stands for refused deletes, for a late upload to a directory, and for a partition, where two attempts failed. **Left:** the placeholders with `If-Match` on S3. |
| [evictions-need-etcd-in-a-failover](bugs/evictions-need-etcd-in-a-failover.md) | Stands: the event is late, or names workers that train. The coordinator gets the same inputs when a cut parts it from the others and etcd, and they lack the store. A passing test forbids the event there. [The proof's row](bugs/late-or-false-evictions.md) depends on that rival's lack of the store. |

## What had become weaker since 11de66a

### Promises

| what was weaker at e10640cc | now |
|---|---|
| No `evicted` while etcd and most hosts are lost | Cannot be restored without a false event, as above. A warning names the workers. |
| A large run's worker has 1.8 deadlines to reach a winner that was no watcher | Restored for the last coordinator's host too, and a spare host that is no watcher now stands after the watchers. **Still 1.8** for any other winner, which takes the loss or delay of all watchers. One deadline fails the test with slow first packets, whose inputs are the same. |
| Healthy workers are evicted | Restored, with tests, for [the stopped fork](bugs/starved-agent-costs-its-worker.md) and [the notices](bugs/notices-evict-training-workers.md). **Still to do** for the first load of 1,000 workers: the new test shows that loads are spread out, but the evictions were never reproduced. |
| `verify` fails after a stop in a failover | Restored. |
| A restore after one of two machines is lost in an update | Cannot be restored, as above. The case with no loss is fixed. |
| A frozen cluster loses its unsaved steps | Restored up to twelve deadlines. It cannot be for every freeze. |
| Large layers are sampled less often | Restored. |
| A resume does not reload unpinned data, and takes any edit after a failure | Restored. `tests/data/test_start.py` has a test for each. |
| [No join while every member lacks the store](bugs/no-join-without-the-store.md) | Saving cannot be restored, since the newcomer's store may be a copy. **Still to do** for computing. |

### Checks and documents

| what was weaker at e10640cc | now |
|---|---|
| Copies of evictions skip the three checks for a healthy worker | Restored. A copy of any verdict of silence fails if the coordinator that repeats it had heard the worker in the third of a deadline before it. |
| `unreported` excuses one cut without a limit | Cannot be restored, as above. It now demands the warning. |
| A successor's limit of 1.9 deadlines | As above. One deadline stays an expected failure for a winner whose paths were not in use. |
| Emergency checkpoints get a sixth folder in `capacity` | Cannot be restored: a clean-up first would cost a stop on a slow store its steps. |
| `capacity` ignores a folder with only a manifest | Restored once the run has saved as far, which bounds them. |
| `no_room_for_witnesses` | All ten tests were run with witnesses. Three now run both ways. In the other seven no check fails, but the scenario does not come about: the witness holds the state, so there is no restore, repair or last holder to wait for, or it saves the reported step, which a test of its own covers. |
| `explains` | Unchanged, and rightly so. It needs a host that really miscalculates. |
| Two wrong hosts have no failing test | Restored by scripts in `test_bad_machines.py`. **Still to do:** `may_blame_the_job` no longer excuses wrong sums, but still wrong updates on two hosts, or with too few sound ones. [Seed 47000000263](bugs/two-wrong-hosts-end-a-sound-job.md) needs that, of 400 that were run. |
| The bound on a safe checkpoint's age takes five checkpoints | Restored, if the store has room: the default keeps a fifth when it is needed. |
| The audits excuse a restore after a lost witness | Cannot be restored while that restore stays. |
| A hand-over's memory limit follows `plan` | Restored: a test fails if that limit passes 1,030 MiB. It is 1,014 now, and was 1,000 in the audit that found the bug. |
| docs/failures.md: an eviction needs neither a coordinator nor etcd | Corrected. |
| docs/cluster.md: a stop first waits for a checkpoint that is under way | Corrected. |
