# Checkpoints in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

A run writes a checkpoint in the background every `--save-every`, at its last step, and when it is stopped. Each replica of a stage
writes a share of the stage's state (only 16 replicas do, if the shares would be under 1 MiB). A checkpoint is *committed* once all its shards and its manifest are durable, and [the ledger](#the-ledger) has its entry.
Only then is `saved` reported, with the manifest's path. A new coordinator writes a checkpoint at once if one was missed, or if `--save-every` is a time.

## What is kept

Four checkpoints are kept, so **leave room for five**. `--keep-saves N` sets another number. The run remembers it, for every host and every resume, until the flag is given again.
A value of this flag or `--keep-every` that a joining host has replaced is ignored, with a warning, unless it resumes a run that was stopped. So other hosts may keep their old lines.
Without the flag, a run whose store stays full for 10 s warns, and keeps three for the next hour. A stop that finds no room deletes up to two older checkpoints, even with the flag, but never the newest or one of those below.
The newest are kept, with two exceptions, in case a [spot check](spot-checks.md) fails. One is always at least 100 steps old, and after a host is lost it stays in place
for an hour. One from before the first host that never came back stays for good, unless N is 3 or the store is full again after that hour. The checkpoint before the newest is at most 100 steps or one checkpoint older.
Without the flag, a run that has that permanent reserve keeps a fifth checkpoint for an hour after it loses another host, unless the store has lacked room. The store then holds six while one is written.

`--keep-every N` also saves every Nth step, and keeps those checkpoints for good, besides the others. Training waits for each of them, also while the store is away, since no later step could take its place.
The run remembers the flag. `--keep-every 0` ends it, and deletes nothing: such a checkpoint goes only by `--retract`, or if its own steps are in doubt.
A start that is refused before its first checkpoint, or fails before its first layout, leaves both flags as they were. Each clean-up lists all files in `saves/`, which on S3 takes a request for every thousand.

The history is never deleted, and needs 400 bytes a step and 6 for each example. The workers' evidence is larger: 4 kB a step for each worker of examples/gpt.py.
It is kept for the last 10,000 steps. Whenever the store refuses a write for lack of room, the older half of it is deleted. `verify` says which steps it could then check only by the history.

## When hosts are lost

A checkpoint goes on if writers or the coordinator are lost. The shards that are written still count, and other workers write the rest:

- A worker uploads and copies its share while it computes the next step. The next update waits only for a copy of what is left.
- During that step, it also copies its peer replicas' shares to `TMPDIR`, as far as it gets. If the last checkpoint took less than a step, with no fault since, all copies wait until this one has taken twice as long.
- Once a checkpoint has taken a `--deadline` and has lost a worker, those that have joined since get copies from a peer, and write too.

So **give `TMPDIR` a local disk with room for twice each worker's stage**, since it also holds [an earlier step](#stopping-and-resuming). The shards' copies are deleted at the commit. All copies leave at least a stage's size or 256 MiB free. On a tmpfs they count towards `--memory`, so few are made.
A checkpoint starts over only if nobody has a copy of a missing shard, or for a stop. The run warns once a checkpoint has been due for six deadlines.

## The files

The run's `--dir` is called its *store*, and holds these files:

```
DIR/                            a shared directory, or s3://bucket/prefix
  run.json, arithmetic.json     the run's job, --set arguments, data set and arithmetic, each with a checksum
  texts/                        hashes of the job's code, arguments and files of settings, which every host must match
  layers.json                   hashes of the layers' code and settings, for forks and exports
  fingerprints/                 hashes of the learning rates to come, which every host must match; the memory that plans start from; the preflight's verdicts; a mixture's weights, for forks
  pins/                         hashes of the data, which every host must match
  ledger/                       numbered entries that say who may write and which checkpoints count; snapshot.json sums them up
  status.json                   what `status` shows, and the hosts' speeds and addresses for a restart
  no-coordinator                rewritten by `reference`, and by hosts that have lost their coordinator, to show that they are alive
  fork/                         the lists of a fork's first shards, and the weights of --weights-only
  saves/step-000000120/
    manifest.json               the run's id, every shard's size and checksum, and every tensor's hash
    *-manifest.json             the manifest of a step that is saved a second time; manifest.json is then only a copy
    *-contribution.json         one worker's part in an emergency checkpoint, until the next clean-up
    *.safetensors               the shards: weights, buffers and optimizer state, by layer and name
  history/                      the events, written by each coordinator
  evidence/                     each worker's own record of its hashes, examples and losses, for `verify`
  evidence-from.json            the step before which evidence has been deleted
  traces/                       the steps that --trace recorded
  tensorboard/, chaos/          the files of --tensorboard, and the logs of `chaos`
  reserve.json                  the checkpoint that is kept for the hosts that have been silent for over an hour
  open-checks.json              the hosts that may still report a failed spot check, for which an old checkpoint is kept
```

A run deletes only files with the names that it writes. A new run refuses a DIR in which it would overwrite one of the small files at the top.

## The ledger

Each entry of `ledger/` is created once and has the hash of the one before, so two hosts can never both append the next. An entry records a launch of the
cluster, a checkpoint with the one that it replaces, a going back, a failed spot check, or the end of the run. Steps and elections need no entry.
Only the ledger decides which checkpoints count, so take a checkpoint's path from `saved` or use `export`: a folder in `saves/` may be unfinished or set aside.

A host that finds a later launch, or misses an entry that it has seen, drops its state and starts again. It saves and deletes nothing more.
Reading the ledger takes four requests at any length. It grows by one small file for each checkpoint, and none may be deleted.

| damage | what happens |
|---|---|
| `snapshot.json` is missing, damaged or old | The last hundred entries stand in for it, until the next entry is written. |
| An entry that the snapshot covers is damaged, or an earlier one is missing | The run goes on. `verify` names the file and exits 1. |
| The last entry is missing, or a later one than the snapshot's is damaged or missing | Every command names the file and exits 1. Put it back. If it is lost, delete `snapshot.json` and the entries from that one on: the run forgets them, with any failed spot check and retention flag. |
| Some or all entries are gone, and the history reports their checkpoints or ends before them | A start exits 1, and deletes nothing. The `--from-save` that it names takes those checkpoints back in, and keeps them for good. |
| The history reports a checkpoint that neither the ledger nor `saves/` has | A start exits 1. Copy both folders again, or go on from an older one with the `--from-save` that it names. |
| A checkpoint is whole and the history has its step, but nothing says that it was saved | The next start commits it, and resumes from it. |

A run that an older version began has no ledger. Commands that only read take it as it is, and its first start converts it with one write.
Stop all hosts of the older version first. A host that you have missed cannot delete the run's checkpoints, and its own do not count. For that, the conversion leaves an `in-doubt.json`, and one or two empty files in `saves/`. That version refuses the run afterwards, so keep a copy if you may want to go back to it.

## When the store has trouble

A store that is slow, full or unreachable delays checkpoints, with a warning. Training continues, but the run cannot finish without
its last checkpoint.

- An S3 server that answers reads, but fails writes without naming a cause, is reported as possibly full. It counts as full after 10 s of that without a break.
- A store that is over its quota refuses even the ledger's entry for a deletion. The checkpoint's files then go first, which `verify` says. The entry follows with the first clean-up that has room.
- A host that resumes a run in a full store makes room as a live run does.
- If only some hosts cannot write, their peer replicas [write their shards](failures.md#a-worker).
- A request that has no answer after two deadlines (5 s at least), plus a second for each MiB, is sent again, and then each time after twice as long.
  The first answer counts, so a slow request is not lost, and the limit grows while the store is slow. Reading a checkpoint gets 10 s at least.
- A store counts as silent after a deadline, or after four times what its small requests take. So one that is slow for all hosts causes no election.
- On S3, a request fails after 10 s without an answer, and a shard's upload after at least 160 s. These limits double each time they strike, up to 16-fold.
- If two repeats get no answer either, that host counts as [cut off from the store](failures.md#a-worker). A host that is starting gets twice as long, and exits 2 if it stays cut off.
- If the coordinator cannot find a shard that a worker wrote, as when a host has its own copy of DIR, that checkpoint does not count, and the run warns. The third time in a row, the run exits 1.
- If DIR is moved or deleted, and another run begins at that path, the first run treats its store as unreachable. It changes nothing there.

Room for five checkpoints is enough because no shard is uploaded until the checkpoint's writers have ended their earlier uploads, and the oldest checkpoint
and all abandoned attempts are deleted, including those of a lost coordinator. There are three exceptions, which the run cannot control:

- An upload that was under way when its writer died, froze or lost the store can still arrive. That is one shard for each
  such writer, of 16 MiB unless a tensor is larger. It is deleted before the next checkpoint, or during one that follows a fault.
- If a store accepts writes but has refused deletes for two deadlines (`--deadline`), checkpoints continue with a warning, and the store fills up.
- While the network is partitioned, each side that trains writes a checkpoint of its own.

## Stopping and resuming

Ctrl-C or SIGTERM to `run`, or SIGTERM to every host of a cluster, writes a checkpoint and then stops. SIGTERM to one host hands its work to
the others. If that takes longer than `--stop-timeout`, counted from the signal, the host warns and exits. If its own clean-up hangs, it exits
5 s later at most. A host also warns if it leaves a run that cannot go on, with steps that no checkpoint has. That warning says what was in the way.

| if | then |
|---|---|
| A step or an evaluation goes on for a fiftieth of `--stop-timeout`, or for a quarter in a hand-over. | It is abandoned, and the last whole step is saved or handed over. The coordinator's own `--stop-timeout` counts. |
| An earlier checkpoint is being written. | It is abandoned, unless its pace shows that a new one would not end in time. |
| No checkpoint is being written after a tenth of `--stop-timeout`, or a hand-over has taken nearly half. The run is paused, or has no coordinator. | The workers write an *emergency checkpoint*. |
| A worker with unsaved steps is frozen or hangs. | Its host waits for it, until the others have gone on or saved without it. |
| etcd is away, so that no other coordinator could be elected. | SIGTERM to the coordinator's host writes a checkpoint. |
| An optimizer's update, which cannot be interrupted, has taken a twentieth of `--stop-timeout`, or a deadline. | The emergency checkpoint is of the step before. Each worker copies that ahead of every update, without its frozen weights, to `TMPDIR` or else to spare memory. |
| An update outlasts both `--stop-timeout` and the deadline. | Each such update makes a checkpoint due, whatever `--save-every` says. |

An emergency checkpoint needs only the store: no coordinator, no etcd, and no link between workers. Each worker writes the layers that it holds, even from within a long pass or builder, and the last one commits.
Hosts may be stopped one after the other, and those that are not stopped join in. It is an ordinary checkpoint afterwards. While it is written, the store may need room for one more.
It takes about twenty requests in a row, besides the uploads. So raise `--stop-timeout` if a request takes over 2 s.
If the coordinator was lost before the last step was reported, that step counts only with the hashes of two of the machines that computed each stage, where there were two. If replicas differ, the majority's state is saved. After a tie, or without the second machine, the step before is.

The same command resumes from the newest checkpoint, on any number of workers and stages.

### What a resume may change

A run pins the job file, your other modules, the arguments of `job()`, and the small files of settings that it or a layer's builder reads.
It pins the libraries that your code imports by their versions, and those with up to 300 Python files also by their contents.
It pins the variables of the environment that the job reads, [most files](data.md#the-run-pins-its-data) that its builders and its passes read, and constant tensors, such as those of a teacher in the loss.
A resume, a joining host or a restarted worker may differ only in these ways. Anything else is refused (exit 2), also after a failure. The message says what differs, and names the [fork](forks.md) that takes the change.

| may change | condition |
|---|---|
| comments, docstrings, formatting, and the folder of the code | none |
| `steps` | Edit the expression, or whatever only it uses. Or change one number that moves it, such as `epochs` in a YAML file, if no layer, loss, `collate` or optimizer holds that number. |
| a path | The [data](data.md#the-run-pins-its-data) there has the same contents. |
| `after_update`, `on_nonfinite`, `data_files`, `unpinned_files`, the compiler's `recompile_limit` | none |
| `learning_rate`, `global_batch` | Only for steps that have not been trained, so a new size takes a function of the step. Stop all hosts first. |
| metrics | The loss is a function in the module that makes the `Job`. Change only the third item of its last `return`, and assignments just before it that only read the loss's terms. Stop all hosts first: until then, a restarted worker keeps the old code, and a joining host is refused. |
| a variable of the environment | It is a path or a credential, or names a host or a launch, as `RANK`, `NODE_NAME` and `SLURM_JOB_ID` do. Or no pass or update reads it, and it changes no setting. |
| anything that the checks below accept | The run has failed or was stopped before its first checkpoint. |

Every host that starts also tries each layer, which finds another arithmetic. It then makes these checks:

- **The learning rates.** The history has a running hash of every step's rates. A schedule that gives another rate for any
  recorded step is refused. Later rates must be the same too, while other hosts are training.
- **The data** must have the contents that [the run has pinned](data.md#the-run-pins-its-data).
- **The held-out set,** whatever its size, must have the same hash in every evaluation, unless the job has failed since the last. Otherwise the run exits 2 without reporting that evaluation.
- **Recomputed steps** must reproduce the loss, count, gradient norm, hash and evaluation that were reported. A step
  that does not is tried again, and then without each machine that can be spared. One that this singles out three times is [barred](failures.md#a-bad-host) as for a bit flip.
  If no attempt matches, the run exits 2 and records nothing of that step. Undo the edit, and start the run again.
  Checkpoints that `--from-save` set aside then count again. After a failover, this check resumes once the new coordinator has read the history.

A host warns of whatever it could not compare: steps that an older version recorded, or a damaged file of the history.

One worker of each data-parallel group reads the checkpoint, and passes it on to the others. After a crash of all hosts, the first step's
micro-batches are assigned by the speeds that hosts of the same names had before.

## Replaying a step

`unbroken replay DIR --step N` loads the last checkpoint before step N, and recomputes the steps from there to N. It
compares each step with the history and with what each worker recorded. It also lists the micro-batches of step N with their
examples, highest loss first, which shows the data behind a loss spike. If anything differs, it names
the step, workers, layers and micro-batches, and exits 1. That finds a machine that silently miscalculates.

- `replay` changes nothing in DIR, so the run may be live. Like `reference`, it holds the whole model in one process, and
  needs the same kind of processor as the run.
- If a step differs, and so do the job's code, data or rates, it exits 2 and blames nobody.
- It takes the job file and the `--set` arguments of the run's latest start from its record, if only you can write that file and DIR itself. Otherwise, as on S3,
  give `--job JOB.py` and `--set`.
- If the checkpoints before N have been deleted, it says so and exits 2. `--from-save 0` then computes from the start.
  With the defaults, the last 100 steps and the last two minutes can be replayed from a checkpoint. `--keep-saves 60` makes that an hour.

## A damaged checkpoint

If a file of the newest checkpoint is missing, truncated, changed or another run's, the run names the file and exits 1. It never falls back to an older checkpoint by
itself. Restore the file, or go back on purpose. For a run of `examples/gpt.py` in `runs/gpt`:

```sh
unbroken verify runs/gpt    # lists the checkpoints, and what is wrong with them
unbroken run examples/gpt.py --dir runs/gpt --workers 4 --set steps=20 --from-save 0    # or the step of an intact checkpoint
```

## Going back

Each `--from-save` that is obeyed begins a new *timeline*. The first host with the flag does that with one entry in the ledger, after its checks and before
it starts anything. A crash at any point leaves the run either as it was or gone back. Nothing from an earlier timeline is used afterwards:

- A host of the earlier run that is still there, or wakes up later, drops its workers and starts again by itself, with a second `started` event.
  So `--from-save` also takes a live run back. If the run went back after a [failed spot check](spot-checks.md), such a host exits 1, as the others did.
- A coordinator of the earlier run may no longer write to the store, and cannot commit a checkpoint.
- A host of the earlier run may report a failed spot check only now. If the run has left those steps behind, they are retracted and it trains on.
  If it has kept them or brought their checkpoints back, it stops.

**The flag is obeyed once.** Restarted, late and joining hosts can keep it on their line: they resume or join as if it were not there, and warn.
To go back to the same step again, add `--timeline N`, with the N from that warning. That too is obeyed once. The `--from-save` that a failed spot check
advises comes with `--timeline` if the run has gone back to that step before. A spent flag is refused then, so a scheduler whose line already has that
very step cannot restart the run without you. A run can go back 400 times.

The newer checkpoints are *set aside*, and their steps are recomputed with the same bits. Checkpoints that are set aside count towards `--keep-saves`,
and the newest of them stays until the run has saved that step or a later one. Those of `--keep-every` all stay, and count again once the run has passed them.
`--from-save` can also return to one, unless a spot check put it in doubt. A finding about recomputed steps deletes none of them, but the run no longer returns by itself to those after these steps: they may have the same mistake.
If the resume is refused (exit 2), or fails before its first layout, they become ordinary checkpoints again, the flag is not spent, and no bar is lifted.
Once the new timeline has saved, the flag stays spent, and only a refusal brings them back.
After ten such tries in a row the flag is refused, unless you add `--timeline N`.

**If the history itself is wrong,** because a worker without a replica miscalculated and no spot check saw it, no resume can reproduce that step. `replay` shows this.
Go back to a checkpoint before the step, and add `--retract`. Once that checkpoint has loaded, all later steps and checkpoints are discarded, as after a failed spot check, and nothing checks
that the job's code is still the same for them. Their data and learning rates must not change. `--retract` is obeyed once for each step, even if a plain `--from-save` has gone there before.
If that checkpoint does not load, only a start that has the flag takes the retraction back.
The hosts of a live run start again and follow, so first stop any machine that you distrust. A host that is away until the retraction is final exits 1.

**If no checkpoint is old enough for a failed spot check,** `--from-save STEP --accept-doubt` goes on from one that is in doubt, at your own risk. It acts like `--retract`,
and is obeyed once too. `verify` fails the run for as long as it has those steps.

## verify

`unbroken verify DIR [--against DIR]` gives a result for each of the [four promises](../../README.md), and exits 0 or 1. The run may be live.

| promise, as `verify` prints it | what is checked |
|---|---|
| Saves are whole | The ledger's chain is unbroken, and every record that a resume needs is there. Every tensor of every checkpoint is hashed again, and must match the manifest, the workers' hashes and the step's `hash`. Weights and buffers must have the job's types and shapes. No checkpoint, restore or resume is older than a checkpoint that was reported before it, except by `--from-save`. In a partition, two hosts' clocks may differ by 5 s. |
| Replicas agree | All workers recorded the same hashes after each step, and those hashes give the reported `hash`. |
| The run is exact | No step is missing, and a repeated step has equal results. The workers loaded each example once per epoch, in the job's order, and their losses add up to the reported loss. No spot check has failed. With `--against`, every step that both runs have is equal. Unless every step was compared in that way, and not with the run itself or a copy of it, the result reads "The record is consistent", and does not claim that the run is exact. |
| Nobody waits for the dead | Each update was made by a worker in the layout, from the state that the previous step left. `verify` does not check how long an eviction took; `chaos` does. |

A killed worker loses the last few seconds of its evidence. That breaks no promise, and the last line of the output says how many
steps have complete evidence. The hashes find accidents, not a forger who rewrites every file. From Python,
`unbroken.observe.verify.verify(directory, against)` returns the same result.

## status and export

The state of a run is `starting`, `training`, `recovering`, `paused`, `stopped`, `finished`, `failed`, `dead` or `unknown`.
`unbroken status DIR [--json]` waits to see the run write to the store, so it takes four seconds to call a run `dead`.
With several hosts it takes ten, because it also watches for the workers' evidence, in case only the coordinator cannot write.
If nothing is written, but the last coordinator still listens or etcd has a lease for one, the state is `unknown`: the run may be training without its store.
A copy of a live run's directory looks the same.
That check needs a route to the coordinator, or to an etcd without TLS. The loss shown is always that of the step shown, so during a recovery
both may be those of the last step in the history.

`unbroken export DIR OUT` writes the newest checkpoint's weights and buffers, with a tied weight under each of its names.
Up to 64 MiB it writes one `model.safetensors`, and otherwise files of that size and an index. It holds one file in memory at a time.
If a live run cleans up that checkpoint meanwhile, `export` says so and takes the newest again. After five tries it exits 2.
It replaces all files of an earlier export of the same run in OUT, and leaves your own. It refuses an OUT that holds another model or another run's export. The files follow the umask, and are durable when it reports success.

```python
from unbroken.exports import load_export

model = nn.Sequential(*(build() for build in job().layers))
load_export(model, "OUT")
```

For most models, `load_state_dict` on the files' tensors does the same. `load_export` also handles what safetensors cannot hold:
`complex128`, which is stored as pairs of `float64`, sparse buffers, and extra state that is not one tensor, which is in `extra_state.safetensors`.
A module that converts a weight in its `state_dict` needs `load_export` too, since the export has the weight as it was trained.
