# Every change up to 0.4.0

This is the long form of the changelog, with each fix, refusal, format and cost.

## 0.4.0, in short

### New

- [`Job(model=...)`](../../docs/your-model.md#porting-a-module) takes an ordinary module, and cuts it for you.
- `CausalLM` takes a `tokenizer`, and [TRL's batches](../../docs/huggingface.md#batches-and-the-loss).
- [`accumulate` and `after_step`](../../docs/your-model.md#sums-over-the-batch) balance routers. Rename any other method `after_step()` of a module.
- [`--device cuda`](../../docs/gpus.md), as an experiment.
- [Hosts of unequal memory](../../docs/cluster.md#unequal-hosts-and-racks), `--rack`, `--site` and `--machine`. `plan` takes such a pool, and reports padding.
- [`unbroken save`, `stop` and `drain`](../../docs/operating.md) operate a live run from any machine that has its store and token.
- A job may have [several held-out sets](../../docs/your-model.md#evaluating), and `unbroken evaluate` scores a kept checkpoint.
- `--init-from` and `export --dcp` [move a run from and to torch.distributed.checkpoint](../../docs/steering.md#to-and-from-a-plain-pytorch-loop).
- The manual is rewritten, and [one page](../../docs/limits.md) lists all limits and open bugs.
- Python 3.14, conda-forge's Python and PyTorch up to 2.16 work. S3 may have folder markers and a private authority, in `AWS_CA_BUNDLE`.

### Changed

- Padded batches train faster on AMD processors, with the same bits.
- Starts are shorter: step 1 is seldom computed twice, and slow or returning hosts skip checks that others have made.
- Losing one of a stage's two machines during an update no longer costs a restore. Most workers copy only a share of their state in each step, so a stop in a stalled update outlasts the loss of only one machine of each stage.
- Hundreds of hosts that start or return at once no longer overrun the coordinator. Relays begin above 64 hosts, and a returning host joins at once, while the others compute on. A `--workers 0` host takes over a large run's coordination.
- Replicas that share a host or a site add up their gradients before sending them. Slow hosts leave the adding to faster ones.
- A worker that falls behind passes on micro-batches before it has begun them.
- A step waits for its spot checks on the same host, and slow loads no longer run ahead in another process. Both cost speed.
- A run also pins the environment variables and files that its layers and loss read.
- A resume may [change future rates, batch sizes, a mixture's weights and the evaluation](../../docs/steering.md#choosing-the-future), add a metric, and reformat its settings. Start an older run once unchanged first.
- Machines whose updates keep differing pause the run until another joins, where it exited 1.
- A fork's source with more shards goes on with the examples that it has not used.
- A bar for wrong results also holds for later hosts on that machine, until a `--from-save`.
- A check before step 1 that raises an error is skipped with a warning.
- White space and quotes around `UNBROKEN_TOKEN` are ignored.
- `after_update` is repeated if its replica is lost.

## After 0.3.0, up to `bbf2f81a`

### Upgrading

- **Stop all hosts of a run before upgrading any.**
- Give `TMPDIR` room for twice each worker's stage. Workers copy their trained state there before every update, so that a stop during it can save. Each step takes about one update's time longer.
- Version 0.3.0 refuses a run once this version has started it. Keep a copy if you may want to go back.
- With `deploy/slurm.sh`, a backup or a moved run's old copy needs the `--forget-run` that the message names. To train a copy as well as its original, export another `UNBROKEN_CLUSTER` for it.
- Without `--dashboard`, the dashboard's URL now has a secret path. Append `metrics` to the whole URL, or give `--dashboard PORT`.
- The etcd of `run` and of `deploy/slurm.sh` serves only holders of the token. Give `join` its whole address from `started`, with `token://`. The script needs Unbroken's `python3` on the `PATH`.
- A lone host on etcd's machine needs `--bind` if that machine has several networks, and its own name resolves to loopback.
- A `Mixture` within a `Subset` or a transform is refused, unless its weights are in proportion to its sources' sizes. Wrap or split its sources instead.
- Some runs misread their data or model, and now go on only in a fork, with `--init-from`: those with a nested, wrapped or held-out `Mixture`,
  with shards that are hidden on S3 or are no flat tokens, or with a model whose folder has an adapter.
- Before you fork an existing run with other weights for its `Mixture`, start that run's own command once. That records how far each source has got.
- An adapter's export has the whole model if its base's folder is gone or has changed. Load that with `AutoModelForCausalLM`. `--huggingface MODEL` takes all of MODEL's tokenizer.
- With `compile=True`, a layer could lose its hooks, or misread a float from `random`. Layers could also share their optimizer's groups. Such a run's steps were wrong, so it [goes on only in a fork](forks.md#runs-of-an-older-arithmetic).
- A run now pins the variables of the environment and the files that its builders, its layers and its loss read. Give all hosts the same values, and name a file on which no step depends in `unpinned_files`.
- In `--json` and `history`, a skipped step's `loss` and `grad_norm` are null, where they were 0. Check `skipped` before you compute with them.
- For an argument with a default of text and no annotation, `--set` now keeps `1.10` or `1e-3` as text. Annotate it as `float | str` if it also takes numbers.
- A contrastive or random loss that returns a mean beside a count was divided twice, and is now refused. Return the sum, and go on in a fork.
- A layer's override of `train()` now acts. An earlier run in which it would have put a module in eval mode goes on only in a fork, with `--init-from`.
- Resume a run of 0.3.0 once before you add a metric or reformat its settings.
- A fork of 0.3.0 may have kept its parent's rates, if it changed a `SequentialLR` and has Muon, Adafactor or an optimizer of its own. Check `lr` in its history, and fork the parent again.

### Fixed

- A restarted host waits for frozen workers that hold unsaved steps, also if they were evicted.
- Evictions are no longer late after a failover that took the relays, or because the etcd of `run` waits for a core.
- A burst of connections no longer ends a host with a low limit of open files.
- In a partition, a side that can train and save now leads, even if it is smaller. A host that keeps stalling is left out until it is well.
- Going back, a failed spot check, a failed `--retract` and a refused start no longer cost sound checkpoints, and a run deletes no file that it did not write.
- Evictions stay within the deadline if stalls, cuts and failovers follow each other, and a flapping coordinator evicts no healthy worker. If an event must wait for etcd, a warning names the worker.
- A start exits 1 if the ledger has lost the entries of checkpoints that the store has. A new run exits 2 if it would overwrite a file in `--dir`, such as a `status.json`.
- A copy that was made while the run was writing neither resumes from an older step in silence nor loses its newest checkpoints. A run that has lost all of `ledger/` can go on.
- While hosts keep being lost, a run keeps a fifth checkpoint if the store has room.
- A new fork goes on where its ancestors left a data set, also into or out of a `Mixture`, and after another fork has dropped it.
- Iterating over a `Mixture` gives each example once. Index it to get a run's order.
- A resume may change the rates and batch sizes of steps to come, add a metric, and reformat its settings.
- Slow loads no longer run ahead in another process, so their time adds to the step. That process could train wrong bits if `collate` left values for a layer or the loss, or hashed text in a job that sets `PYTHONHASHSEED`. Check such a run of 0.3.0 with `unbroken replay`.
- A bar for wrong results lasts until a `--from-save` without `--retract`. Until then, that machine trains only beside another.
- A starting host gives a frozen cluster twelve deadlines if it has unsaved steps.
- A restarted host's old `--keep-saves` or `--keep-every` no longer undoes the value that a later host brought. To return to the old value, stop the run and resume with it.
- Machines whose updates keep differing pause the run until another joins, where it exited 1. A recomputed step that differs from the history is tried on other machines before the run exits 2.
- `after_update` is repeated if its replica is lost, so a step can come twice without a restore.
- `plan` and `--memory` count the copies of a micro-batch while it loads. A job with large examples may need a higher `--memory`.
- Spot checks sample every layer in every step again, which costs a job with large layers a few percent of its speed.
- A step waits for its spot checks on the same host, so that a host that dies does not take them with it. That costs up to a fifth of the speed, and the memory for up to one checker for each worker.
- A stop uses all of `--stop-timeout` before it gives up on a frozen worker or a slow store, and its warning says why it failed. A slow store no longer causes elections.
- A fork with `--weights-only` keeps the parent's weights where `optimizer` initialises them. Begin such a fork of 0.3.0 again, since it lost those weights. So too if its `optimizer` makes gradient hooks from the weights' values, and it was resumed or changed its layout.
- `load_export` loads a weight as it was trained, even if its module converts it in `state_dict`.
- `verify` and a resume exit 1 if a file of `texts/` or a `start.json` of `pins/` is lost. `history` exits 1 after its output if it lacks steps that are saved.
- A stop in a full store deletes up to two older checkpoints to save its own, even with `--keep-saves`.
- `run`, `reference` and `TokenShards` wait for an S3 server that is away. So a wrong endpoint is refused only after a minute or more.
- A stop without a coordinator saves the majority's state if a replica is wrong, and `status` and `history` show it.
- A renewed certificate for etcd is used without a restart.
- A closed terminal no longer changes a command's exit status.
- A slow network no longer gets workers evicted: a link is broken only if no byte arrives on it.
- The job's processes see no GPU, since its driver made every run on the CPU fail.
- A `Mixture` uses each example of a source once before any twice: within another mixture, in an evaluation and across a fork with other weights. Its weights need not exist beyond the run.
- `TokenShards` finds the same files on S3 as on a disk, and refuses broken links, headers and ids of another width.
- An export keeps the order of `rank_pattern` and `alpha_pattern`, and is refused if a package has patched transformers or the job has edited a constant. For an older run, repeat its `run` command first.
- `CausalLM` starts with its source's adapter. Exports are right for fused and float32-only weights, DoRA and `generate`. They replace an earlier export whole, and follow the umask.
- These jobs now train: groups that `optimizer` takes from a configuration, a first batch that is not finite, an open .npz file, `TOKENIZERS_PARALLELISM=true`,
  sums over ragged or packed batches, and LoRA with `ensure_weight_tying`. A configuration of pydantic no longer turns off the spot checks.
- Examples from a server or a cache are pinned, which doubles their loads.
- An evaluation no longer sees values that the next step has set from `current_step()`.
- These are now refused: an injected loss or a clipping hook that begins after step 1, more `steps` that change a cached schedule, and the export of a patched transformers.

## 0.3.0

Since commit 11de66a. A job that is still accepted keeps its bits.

### Upgrading

- **Stop all hosts of a run before upgrading any.** Stored runs open as they are, and the first start converts them. Older versions refuse a converted run, so copy it first if you may want to go back.
- At that first start, check that DIR is mounted: what etcd and the hosts remembered of the run is not carried over. Keep the run's old files, and include `ledger/`, `pins/` and `texts/` in backups.
- Leave room for five checkpoints, or pass `--keep-saves 3`. Otherwise the run warns when its store is full, and keeps three. Give `TMPDIR` a local disk with room for each worker's stage.
- Install again on every host, since `cryptography` is a new dependency.
- Each host listens on one more port, so `--ports` needs the number of workers plus two.
- Scripts must take a manifest's path from the `saved` event. A `manifest.json` alone no longer shows that its checkpoint counts.
- `--set x=false` now means `False`. If a run was begun with it, and so with a true value, resume it with `--set x=True`.

Each of these is now refused, with a message that names the change:

| refused | do this |
|---|---|
| Optimizer code of your own that branches on a tensor's value, draws random numbers or is compiled | Set `per_layer=True`. |
| An `optimizer` that initialises weights at random or by their values, or chooses by the first name in its list | Initialise them in the builders, and choose by each name. |
| A hook that clips by the global norm, or logs it | Use `clip_norm`, and the `step` event's `grad_norm`. |
| A hook, scheduler or `learning_rate` that uses a file, a clock, a socket or a tracker, or changes a global | Log in `after_update`, and keep state in the optimizer. |
| An iterator or a random generator in an update; a `learning_rate` with state | Compute from the step. |
| An update that keeps a new function, adds a gradient hook, or changes extra state that cannot be saved | Keep flags, numbers and tensors, and change `.grad`. |
| A function with `functools.cache` in an update, if its arguments or results are not numbers or texts | Compute constants once, and keep state in the optimizer. |
| Optimizer code of your own that asks for a sparse gradient's layout, reads a storage or `numpy()`, or tests for `torch.FloatTensor` | Set `per_layer=True`, or use `dtype`. |
| An update or `learning_rate` that leaves the environment or a setting of PyTorch changed | Keep state in the optimizer, and put settings back. |
| A run of 0.2 whose own optimizer treats a layer otherwise than it would treat the whole model | Resume it with `per_layer=True`, which keeps its bits. |
| A `zero_grad` that keeps gradients | Raise `global_batch`. |
| A batch with a rank, a folder, a time or a process id in it | Drop that in `collate`. |
| A file that the data set or `job()` reads, and that has changed, come or gone since it was pinned | Fork the run. If the file holds no examples, name it in `unpinned_files`. |
| A layer that caches something in an object of the data set, or a batch that refers to more than 256 MiB | Return copies of only what is needed from `collate`. |
| A data set with an array that differs at each load of the job | Seed its generator, and make buffers with `zeros`. |
| A loss that returns a mean beside a count | Return the sum. Carry an older run on with `--init-from`. |
| Unshifted labels with `token_loss`, or shifted ones with `model.loss` | Use the other loss. |
| A resume of a run of the first arithmetic whose bits would change, or of an older checkpoint that may lack its optimizer's state | Give the same command a new `--dir`, and `--init-from` the old one. |
| An older run with an injected auxiliary loss, or with an inexact evaluation. `auxiliary_loss_is_summed` is gone | Mend the job as the message says. |
| A resume or a join with other code, arguments or settings, beyond [what a resume may change](checkpoints.md#what-a-resume-may-change). That includes harmless edits, and the fix for a failed job | Undo the change, or fork the run as the message says. |
| A resume with another version of a library that the job imports | Install the run's version, or fork the run. |
| A fork or `export --huggingface` after a change in a layer's code or settings | Pass `--changed-layers`. |
| A fork with other first values or another order of groups in an optimizer of your own | Keep the parent's, or pass `--weights-only`. |
| `reference --revision` | Use the version that began the run. |
| `export --huggingface MODEL` with another configuration than the run's | Leave MODEL out. |
| `export --huggingface` of an older run | Repeat its `run` or `reference` command once, which records the configuration. |
| A resume after deleting `in-doubt*.json` | Use `--from-save STEP --accept-doubt`. |
| A start on a machine that the run has barred for wrong results | Give the mended machine a new host name, or use `--from-save` with the newest checkpoint. |
| A store that lets a file be created twice, or has no hard links | Use an S3 server that honours `If-None-Match`, or another file system. |
| An older copy of a run that has gone on elsewhere with the same etcd | Give the copy another etcd, or the `--forget-run` that the message names. |
| A DIR beneath a mount that `/etc/fstab` or systemd names, and that is not mounted | Mount it. |
| A path like `s3:/bucket` or `$WORK/run`, or one that ends in white space | Correct it. For a local folder of that name, put `./` before it. |
| A `--set` value that cannot have the type that `job()` declares, or `false`, `no` or `off` where it declares none | Correct the value, or annotate the argument. |

### New

- `--init-from DIR[@STEP]` begins a [fork](forks.md), whose rates, schedule, clipping, batch size, data and `steps` may differ. It takes `--skip-examples` and `--weights-only`.
- `Job` has `per_layer`, `after_update`, `data_files` and `unpinned_files`. `optimizer` may return a list, and a batch may be a mapping with `labels`.
- For [recipes](../../docs/your-model.md), `Job` has `precision`, `activation_checkpointing`, `compile` and `on_nonfinite="skip"`. `global_batch` may be a function of the step, the loss may return metrics, and `unbroken.current_step()` names the step.
- `unbroken.data` has `TokenShards`, on a disk or S3, and `Mixture`. Slow loads run ahead of the compute. `TokenShards` replaces `Tokens` in `examples/llama.py`.
- The display, the dashboard, TensorBoard and Prometheus show metrics, the learning rate and the gradient norm. `--wandb PROJECT` logs them to Weights & Biases.
- `--keep-every N` keeps every Nth step's checkpoint for good. `--checks all` has another machine repeat every pass.
- Models with thousands of layers train.
- [`CausalLM`](huggingface.md) trains decoder-only models by their own `forward`: from a folder, a hub name or a configuration, with masks, packed documents, balance losses and PEFT.
- `export` takes `--step` and `--dtype`, and with `--huggingface` writes the tokenizer's files too. `unbroken.exports.load_export` loads an export with its extra state.
- [Data is pinned](data.md) by its contents, so an edit stops the run before a wrong step counts.
- After a spot check or a NaN that singles out one machine, the run bars that machine and goes back by itself.
- Evictions go on through a failover and without etcd, since three hosts watch every worker. A stop saves without a coordinator, so hosts may be stopped in any order.
- All hosts of a large run can start at once: a few go first, and the rest follow once there is a coordinator.
- A checkpoint outlives its writers and its coordinator. A job that fails first saves its last good step. SIGUSR1 and SIGUSR2 save and stop.

### Changed

- [Two rules](your-model.md#optimizers) are enforced at every update, in place of trials at the start. They cost your own optimizer code time in each step, unless you set `per_layer=True`.
- A ledger in DIR says who may write and what was saved. Two clusters can no longer train in one directory, and a copy never has the original's keys.
- A resume loads earlier batches again for up to 5 minutes only if code, libraries or settings have changed, or if the data cannot be pinned.
- The preflight runs its checks side by side and shows progress, and later hosts take over its verdict from the store. From about a billion parameters, `plan` leaves most checks to the run.
- A stage that is all on one machine gets a witness on another, if memory allows. Each addition and rounding of the gradient sum is checked, and so is the coordinator's clipping factor.
- Spot checks have a budget of time, and sample a layer of 4 MiB or more as seldom as every 8 steps. They find a lasting fault as soon as before, but [a rare one less often](spot-checks.md#what-sampling-can-miss).
- A machine that trained alone, and is proved wrong soon after others join, puts all those steps in doubt. A barred machine needs another beside it, also after a restart.
- A checkpoint is copied during the next step, so training seldom waits for it. `export` reads only the weights, and leaves damage elsewhere to `verify`.
- On one machine the planner chooses faster layouts, which can use more of `--memory`. `--schedule zb-h1` gives the earlier kind. A calm run keeps its layout until another would have paid for the change.
- Workers exchange tensors over plain sockets, encrypted with Noise. `--exchange zeromq` keeps its name.
- A new or returning worker gets its state during a step, and joins when that step ends or is repaired. After a fault, each worker goes on as soon as it has loaded.
- A coordinator that loses etcd and most hosts in the same moment trains on, but reports their evictions only once etcd is back.
- No host can join while every member lacks the store. A cluster that is wholly frozen for 10 s while another host starts loses its unsaved steps.
- An update that two machines began counts only with both hashes. If one of a stage's two machines is lost during an update, the run restores a checkpoint.
- The run remembers `--keep-saves`, whose default is 4. The checkpoint before the newest is recent. Workers' evidence is kept for 10,000 steps, and for fewer if the store is full.
- A full etcd counts as away. `deploy/slurm.sh` asks the store whether the run has finished. A repaired step's `seconds` includes the time before the repair.
- `unbroken run` starts the etcd that comes with Unbroken, and no longer one on the `PATH`.
- `~` is expanded in paths, `--etcd` takes `http://`, and the default of `--memory` follows the process's own cgroup.

## 0.2.0

Since the first version. Commit fae5830 is the last before the redesign and the fixes.

### Upgrading

- **Stop all hosts of a run before upgrading any.** Hosts of different versions refuse each other, and earlier versions cannot read the new checkpoints.
- Runs of fae5830 and of several earlier commits resume with their own bits. One of the first version has not been tried. A run that had trained otherwise than the plain loop is refused, with the reason.
- New runs use revision 2 of the arithmetic, which changes the bits of some jobs. `reference --revision 1` computes the earlier ones.
- On the 12-core benchmark a step takes about 9% longer, a start 2.5 s longer, and a worker needs 72 MiB more memory. [The costs](#formats-protocols-and-costs) are listed below.

### Fixes

[journal/bugs/](../bugs/README.md) has the cause and the test of each.

Waits that had no end:

- A request to the store that hangs while others are answered is sent again, so it no longer stops a restore, a start or all checkpoints. A replaced mount is used without a restart.
- A worker that stalls between two calls into the job, or waits for its host's frozen main process, is evicted within the deadline. One that hangs as it starts is replaced.
- A host whose first load of the job takes over 30 s says so repeatedly, with the lines of code that it is in.
- One hang no longer raises the timeout of the next. A call that overruns twice on a worker still does.
- The preflight no longer loops for ever if a layer's inputs take over a sixteenth of `--memory`.
- A run that ends while its coordinator uses the store through another host records its end in the status and the history. If that host fails just then, two more are tried. Each can delay the end by a deadline.
- A hung temporary folder no longer stops all checkpoints, and a file that hangs for good no longer costs threads with each retry.
- A read error in the temporary folder costs one attempt at a checkpoint. It used to kill the worker, or to block its checkpoints.
- A worker no longer crashes, rarely, as it looks where its training thread is.
- ZeroMQ no longer aborts a worker that has closed a slow connection. Between hosts, a tensor's header and frame are now two messages.
- The coordinator no longer steps down if the whole store vanishes just as a checkpoint begins, or is committed. In a commit it first has other hosts try the store (`TryStore`), which delays a needed failover by 0.2 deadlines.
- Checkpoints go on while etcd is away and the coordinator's host lacks the store. Its requests then go through a worker of another host (`StoreRequest`).
- `status` says `finished`, not `dead`, of a run that was killed after its last checkpoint.
- `status` says `unknown`, not `dead`, of a run that writes nothing but still has a coordinator. It says `dead` of a copy of a live run, after 6 s more.

Optimizers:

- An optimizer whose `zero_grad` keeps gradients is refused. A hook that sends a metric or renames a file no longer switches off checks of the run.
- A weight that an update has transposed in memory is restored so. Such a job's checkpoints and state hashes have one more small tensor.
- Step hooks that are registered globally or in `lr_scheduler` are checked like others. A hook that waits for a `ProcessPoolExecutor` no longer delays the start.
- The preflight's trial updates no longer overwrite the files that a hook has saved.

Schedulers:

- An `lr_scheduler` that goes by the positions of the whole model's groups trains as in the plain loop, as do schedulers that take milestones out of one list. A run that was begun with such wrong rates is refused. The comparison can add some 10 s to a start, if the layers' groups have other positions than the model's.
- A scheduler's deques, iterators, helper objects and closures outlive a restore. Checkpoints have one more small tensor for each scheduler, and no hash changes. If the state cannot be written down, a restore steps a new scheduler through all earlier steps. So does the first resume of an earlier run with a scheduler class of its own.
- Beyond the table of rates, schedulers are tried at the steps that their code names. A global that a resume would lose is refused for as many steps as the table has. The run no longer waits at the table's end.
- Schedulers that change something else that they share are refused for as many steps as the table of rates has, not only 256. The table takes up to twice as long if the scheduler runs the job's code. Beyond the table the run goes on comparing, which calls such a scheduler twice more in each step.

Checkpoints and going back:

- A `join` with another etcd stays out of a live run's directory. After a kill, a start with a new etcd takes 3 s longer.
- The history's steps and evaluations have a checksum, in the field `sum`.
- The clean-up spares archives, copies and exports that you put in `saves/`, unless they lie directly in a step's folder.
- Checkpoints go on if the coordinator's host loses its mount, and the others have the same host name. A new run is refused an S3 prefix with a backslash.
- After a return to a checkpoint that was set aside, a resume compares the steps in between, and `status` and `export` are right.
- `export` refuses a folder that holds another run's export. `replay` exits 2, and blames no worker, if its copy of the data differs.
- A bad example can be mended even if the run's fingerprint has sampled it. A host that is refused no longer binds the run to its later rates.
- The `--forget-run` for a change of token has a name of its own, and works once. A late mount is waited for even with a new token or etcd, and `deploy/slurm.sh` keeps its token.
- A backup that is resumed with `--forget-run` begins a timeline, so a frozen host no longer undoes it, and the flag cannot act twice. A host of fae5830 that is elected after `--from-save` exits 2.
  After a kill, a backup that has the last checkpoint but lacks later steps needs that flag too. For this, the coordinator rewrites one entry in etcd in each deadline.
- etcd and the hosts' notes no longer miss a run's last checkpoint. A `join` whose `--dir` is a copy of a live run with the same etcd exits 2, and no longer takes the original down.
  At the original's own path it first waits for a mount, also with `--forget-run`. A backup that is resumed under a dead coordinator therefore waits for its claim to expire, and 5 s more.
  That holds for a fresh copy too: a coordinator renews one more lease in etcd, under `/unbroken/pulses/`, while it writes its status. A start can take 3.5 s longer just after a kill, and 5 s at a path that is new to etcd. A host whose mount caches `status.json` waits until it sees a new one, for up to 12 deadlines.
- A coordinator of fae5830 that wakes after `--from-save` can no longer delete the run's checkpoints. Such a run gets two folders in `saves/` that each hold one empty file.
- A new host that wins an election while the others lack etcd gives them time to find it, and so evicts a dead worker up to 0.3 deadlines later.
- A step that is computed again must match its first report, even if no coordinator has changed or the history lacks it.
- A run whose history has a miscalculated step can be resumed, with the new `--retract` beside `--from-save`. `verify` no longer fails a run that had restored one of its retracted steps.
- `export` gives up with advice if a live run keeps cleaning up the checkpoint that it reads. `status` and `verify` are right after a refused `--from-save`, during one, and if another run has the same `--ports`.
- A new coordinator no longer hangs after a long outage of the store. It records the steps that it inherits without their `examples`, which `history --examples` fills in. Stray files among the logs are ignored.
- A run exits 2 if hosts with different schedules have taken turns at it. Beyond its table of rates, a new worker first computes the rates of the steps that it has missed.
- `replay` works on S3 again. `verify` reads `fingerprints/` and `newest-save.json`. A dashboard notices that its directory was replaced.
- A failed spot check outlives a stop while the store is away, in notes on the hosts' disks and in etcd. Such a note also makes a host wait for its mount after etcd was emptied.
- A wrong update is no longer kept if the coordinator and the other replica die during an outage of the store. A frozen host's late finding has a checkpoint even if all other hosts were killed meanwhile.
- A new run no longer gives way to a leftover on an unmounted host's disk, and a finding that is marked after `--from-save` no longer stops the recomputation.
- A wrong token is refused while the run has no coordinator too, and a copy of a run has other keys if its `--dir` or `--etcd` differs.
- The coordinator no longer steps down just as an outage of the store ends for all hosts. If it ends only for the others, that takes a deadline longer.
- After `--from-save`, a host or coordinator that was frozen or cut off can no longer bring back its state, fail the run, or commit or delete a checkpoint. It starts again by itself, or exits 1 if it missed a failed spot check.
- `--from-save` is obeyed once, even if a failed spot check advises that step again, so a scheduler may run the same line again. The new `--timeline N` goes back to the same step again. On a host that joins a live run, a new `--from-save` now takes the run back.
- `--from-save` works if a newer manifest cannot be read, and if a failed spot check never reached the history.
- `status`, the dashboard, `/metrics` and TensorBoard no longer show retracted steps or checkpoints that were set aside.
- A run no longer writes to, prunes or loads the checkpoints of another run that has taken over its path. `reference` refuses a run's directory, and `run` finds a live cluster whatever the clocks say.
- A `join` whose mount is late, or shows an old copy, waits for it, also when no other host is up. **After deleting DIR on purpose, `join` needs the `--forget-run ID` that it names.**
  If etcd was emptied too, the new run that such a host begins ends when a host with the real run starts, and so does an old copy that is still behind.
- A resume never goes back past a reported checkpoint because a listing lacks it, and `restored` is never older than a checkpoint that the other side of a partition has reported.
- A manifest that was never synced, arrived late, lists no state or has lost its shards no longer finishes a run, is reported as saved, or displaces a sound checkpoint.
- A late write and a stale listing together no longer hide the newest checkpoint. For that, each checkpoint leaves a file of a few bytes in `next-save/`, which is never deleted.
- A deposed coordinator no longer overwrites `status`, a host that slept while `steps` was raised reports no false `finished`, and a late write to S3 takes no steps out of the history.

Corruption and security:

- A disputed update or sum counts only once two hosts have computed it, and no side of a tie computes the steps before it alone. A third host breaks a tie even if it cannot hold the pipeline. Two transient wrong sums no longer fail the job.
  **The workers of one host no longer outvote the only other host.** That is now a tie: it costs a restore, and ends the run with status 1 if it lasts. A side of a tie that has no replica left pauses the run.
- A tie between hosts, on one machine too, outlasts a restart of a host and a stop or failure of the run: the history has it, as a `warning` with `claims`. **A resume on one host or one side's machine does not get past the disputed step**, even with a mended job: it pauses until others join or `--from-save` is given.
  A tie that loses one side pauses the run, and no longer ends it. Two hosts that are just enough for a pipeline get past a tie with a third that has died. For that, each stored step has a hash of all state, in `state`.
  A machine that is outvoted loses that step's updates of the stages that it alone holds, which costs a restore.
- **Several hosts on one machine have one vote against other machines**, about updates, sums and data. They no longer confirm each other in a tie between machines. Long or dotted host names get a checksum in workers' ids, so that they stay distinct.
- A stage on two machines waits for one that stalls during an update, until it is back or evicted. Its workers confirm that they respond before each decision, which can add a round trip. `Agreed` goes to all groups on two or three machines.
- A hash counts even if its worker is lost before the others report. Neither later faults nor a refused `--from-save` end a tie. A restart after a tie no longer pauses machines of unequal size.
- A host that was barred for wrong results no longer trains alone if it is the only one to survive a failover. It is told of its bar (`Barred`). So is a worker that it restarts. The roster has such bars too (`bars`), so they outlast the death of all workers.
- Each stage gets workers of two machines where it can, so that a mistake which one machine's workers share is noticed. **Gradients of a stage that fitted on one machine now cross the network,** at about 8 bytes a parameter each way.
- A host that garbles tensors between stages is left out, and no longer ends the run. Votes have a checksum for each link, and the protocol's number is 4.
  After three garbled attempts, each further one waits up to a deadline for absent workers.
- A hash that a worker reported before it died also counts during a change of layout. After a tie has ended the run, a resume on both machines gets another attempt at the step.
- A step with a NaN is tried once more in a run of several hosts. If only one host had it, the error names that host and not the job, and the last 100 steps are in doubt.
- A stage that a repair has left on one machine is mixed again after the step, even while a new worker catches up. That costs one more layout.
- A cut is ended even if one of its ends keeps stalling. That end is evicted after three more stalls.
- A worker that stalls twice in a row no longer gets its peer evicted as cut off, nor do two quick failovers evict a host that had no time to find either coordinator. After those, an eviction can be 0.6 s later.
- A forged checkpoint can no longer put a function of PyTorch's, a library's object or a path into an optimizer.
- A failed spot check is no longer forgotten when its worker or the coordinator dies, the run is stopped, the store is slow or away, or the network splits. The checkpoint to go back to is no longer deleted while a frozen host has a check open.
- A state that the replicas' hashes rejected is no longer adopted after a failover, and `verify` fails a run in which it was.
- A run no longer finishes on a rejected update that its coordinator read of late. A job with many compiled layers no longer gets other bits in another layout, if its run is new.
- Spot checks now cover the loss's count and evaluations (except older runs'), and warn of a layer that always raises in them even if others pass. An update that was outvoted while its worker was away no longer stops the run.
- A failed spot check that a host reports after the run has gone back now retracts its steps, or stops the run if their checkpoints were brought back. One after the run's end retracts the `finished` too.
- A connection that leads to the wrong worker can no longer change the weights, and junk from etcd can no longer crash or hang a host.

Jobs, optimizers and data:

- These used to train otherwise than the plain loop, and are now refused or stopped: an optimizer that looks across layers only after a warm-up, a scheduler that reads other layers' weights, gradients or sizes, `add_param_group` for a layer that began in no group, a group's count that falls behind in an unused layer, and a loss's count with a gradient. So is an update or a scheduler that swaps a function or hooks a parameter at some count.
  If the optimizer or the scheduler runs the job's code, the preflight takes a few seconds more, and a spot check of an update also tries it beside a second layer, in a fork that can change no file. Votes and commits say which parameter groups had a gradient.
- After an optimizer has swapped a function, its next update gets a spot check. An optimizer with quantised state, such as torchao's `AdamW8bit`, is refused without a traceback.
- A scheduler that resets the moments, decays the weights or adds a group no longer makes checkpoints impossible to load. What it sets in an optimizer's attributes is saved.
- `orthogonal_` and `trunc_normal_` in `optimizer` act as on the whole model, as does a factor beside a random mask. An optimizer may go by the length of a deque. `prelu` and `xielu` work in a new Hugging Face model.
- An optimizer that acts on a count in a global number, list or dictionary is refused before step 1. So is one with layer-wise settings that keeps a list by position.
- A job that reaches `torch.compile`'s limit of variants stops and says which setting to raise. It used to go on in eager mode, with bits that depended on the layout.
- A batch keeps its `requires_grad`, any sparse gradient stays sparse for an optimizer that can tell, and `linalg.lstsq` is repeatable. `grad_dtype`, and sparse gradients of a layer's inputs, no longer crash.
- Hugging Face models keep a head of their own though the configuration ties it, and obey `is_causal`.
- The preflight refuses a layer that injects an auxiliary loss in its backward pass, keeps a value in an attribute for that pass, acts on a count of its calls, or whose evaluation depends on earlier calls or changes training. An older run with such an evaluation goes on, and reports its new held-out losses as null. One whose injected loss was weakened is refused, unless the layer sets `auxiliary_loss_is_summed = True`. With a kept value or a count, it resumes once the job is mended.
- The preflight also refuses a layer that counts in NumPy or by the length of a list, acts on the time since it was built, injects a loss through a hook, or has extra state that an update changes and no checkpoint can hold.
- The preflight also tries held-out inputs, and finds parameters in one NumPy array in a large model. The export of a model with `checkpoint_wrapper` loads.
- The last evaluation no longer uses a layer's stale cache, and is not skipped when `steps` is lowered to a checkpoint. The warning of lost gradients no longer misses columns, rows or micro-batches.
- NumPy's and PyTorch's global generators no longer give the same numbers.
- Hosts with different learning rates or different copies of the data no longer train a mixture. They are refused, or the run stops before the step is applied.
- A resume is refused if any rate of a recorded step has changed, or data within objects such as dataclasses. A quick restart, many refused attempts or a damaged history file no longer turn these checks off, and what cannot be checked gets a warning.
- A resume compares every learning rate also beyond 2^20 steps, and on a busy host. That includes the rates of an `lr_scheduler`, random ones, and runs of any length.
- A host whose data or rates differ from those of most hosts exits, and the run goes on without it. Hosts compare the held-out set in every evaluation. A host does not win a dispute by outliving the other.
- An object in a batch may note its process, host, folder or time of loading. `collate` may also put the process id, the host's name or the time into a dictionary or tuple. Such values are not compared, and a warning names them.
- A batch may also have a rank, a folder or a random id anywhere. A label that is nearly always the same is compared like other data.
- A data set's objects may cache what the layers compute, and the held-out set may have notes of its own. The preflight also finds a count in the length of a text.
- A constant in a host's batches that is not the run's stops the run at the first step whose result it changes. What a data set writes to its own objects is no longer taken for a cache.
- A resume refuses an edit of any example that a later epoch reads again, if the data loads within 5 minutes. It compares all rates even if they are slow, or depend on the parameters or the optimizer.
- An edit of a held-out set of any size stops the run at the next evaluation, also on a host that trains alone.
- A compiled layer may move between workers any number of times. An older run goes on beyond 8 variants if eager mode has the same bits.
- The preflight finds counts in the size of a set or dictionary and in short arrays, special values of a list's length or a tensor, and unsaved extra state that changes in the first 50 updates or cannot be read.
- A job whose `collate` leaves padding uninitialised can be resumed.
- Muon beside AdamW, `add_param_group` and layer-wise decay train as in the plain loop. Before, layers could stay untrained, or all get one rate. A tied weight reaches `optimizer` under its name in `named_parameters()`.
- More optimizers that look across parameters are refused, and so is a `learning_rate` that does not reach a held optimizer.
- Checkpoints hold all that an update changes in what an optimizer, its hooks and its parameters hold, as in DiLoCo or a helper that averages weights, and which parameters it has frozen. Views come back as views.
  Such a job's checkpoints are larger, and an earlier version cannot read those of any optimizer of your own. **A run stops if its earlier checkpoint lacks a copy of the weights that its updates carry on,** unless trials show that the copy is only logged. **Its resume is refused if a trial shows that the optimizer had frozen a parameter, or needs other state that is lacking.**
  A hook's long logs, its dataclasses of numbers and its tensors of up to 10,000 elements are saved but not hashed, unless a tensor has a weight's size.
  A constant tensor in one layer's hook is hashed twice in each update, which takes some 150 ms for 200 MB.
- An `optimizer` that zeroes whole parameters at random is no longer refused by chance. If it seems to change a layer's parameters differently than the whole model's, the preflight tries 16 seeds.
- A large model whose `optimizer` scales wide weights by the other layers trains as in the plain loop, in whichever layer and at whatever size. Its earlier run is refused.
- An optimizer is refused if state in a global acts at a count that its code names. That takes one more process for each of the first three layers of a kind. A late dataclass that two places hold no longer stops a run.
- Checkpoints hold an optimizer's changed attributes, added groups and named tuples. Checkpoints with MX data types load, older ones too. A `qint8` or `complex32` buffer is refused before step 1.
- Optimizers that copy a tied weight's initial value, or make their groups from sets, no longer make replicas disagree.
- A layer may return a buffer that it refills in every call. That gave wrong held-out losses, or failed with `--exchange torch`.
- In new runs, gradients of float64 parameters below about 1e-292 keep their bits.

Large models:

- A worker no longer needs twice the size of the frozen layers that it receives, restores or saves, and its gradients and its first update no longer leave holes in its heap.
- A run whose `--memory` is just enough is no longer paused by its next coordinator, nor refused at a restart, for a MiB of noise in a measurement.
- `plan` counts the temporaries of an optimizer that is not fused, the copies of large tensors between layers, and the gradients of large logits. A job that exceeded `--memory` by them gets more stages, or is refused.
- A job with large tensors between stages is no longer refused with a `--memory` that is enough for one micro-batch at a time. Its evaluations then also run one at a time, and can take twice as long.
- A quiesce while full workers trade layers no longer sends the run back to its checkpoint.
- Saving or loading a tensor of gigabytes, or giving state to many workers over a slow link, no longer gets a healthy worker evicted.

Evictions:

- A worker's deadline counts from its own silence, also if the coordinator crashes, freezes, is stopped or is starved meanwhile. A short silence during a failover evicts nobody.
- One pause of the coordinator that ends just before it would be replaced no longer makes an eviction late. After a pause of over 0.4 deadlines it steps down, which costs a failover.
- A failover just after a stalled worker has come back no longer gets its healthy peer evicted as cut off. For that, the roster has one more field.
- A stalled newcomer, and a worker that dies with the coordinator, get their `evicted` event. A dead worker no longer gets a second one after a failover.
- A coordinator that is cut off, or was when it won, no longer reports healthy workers as evicted, and makes way sooner.
- If the coordinator loses etcd and one host, the coordinator that this host elects no longer reports the other hosts' workers as evicted.
- A worker that takes no commands and then freezes gets no second deadline.
- A cut between two workers keeps its deadline through new layouts and failovers. With relays and up to 250 workers, a coordinator that freezes just before an eviction no longer delays it.
- An eviction that hosts have shown is in `history` although its coordinator dies next. One that two coordinators report appears once, in TensorBoard too.
- `chaos` counts each deadline from the worker's own fault, also for a cut between two hosts, and fails the eviction of a healthy worker at any deadline. Under 5 s it [allows](chaos.md#how-the-promises-are-checked) for an election.
- A dead worker is shown once, although a host that had missed its eviction takes over. `chaos` no longer calls such a worker healthy, and fails if one host shows its eviction twice.
- A worker that comes back from a cut is no longer evicted again, or gets a peer evicted, because the peers' old connections are slow to recover.
- A worker that stalls briefly at the end of an election is evicted less often. For that, some evictions after a frozen or cut-off coordinator come 0.06 deadlines later.
- Two quick failovers, or a coordinator that wakes just after it was replaced, delay or repeat fewer evictions. The roster has one more field, and a coordinator asks etcd after a short pause if an eviction is near.
- A silent name server, or a bit flip in another worker during a pause, no longer gets healthy workers evicted.

Hosts that do not fit:

- A new host with another `--deadline`, `--exchange` or `steps`, or beside a run of an older version, exits 2, also between two coordinators. It no longer makes the others exit.
- A coordinator that the run's hosts cannot reach gives way to them. A firewall that rejects connections no longer causes endless elections, and a new host joins a live coordinator whose lease has lapsed.
- A malformed `--advertise` is refused, and `--bind` takes an interface's name. A host that cannot reach itself or the coordinator says so.

Stopping, bad input and other commands:

- A stop writes a checkpoint also in a pause, in a long step or evaluation, and while etcd is away, and warns if it could not. It has one `--stop-timeout` in all, even if nobody reads the output. `status` no longer calls a clean stop a kill. SIGHUP is a stop too, except under `nohup`.
- A stop saves a run that a cut between two workers has paused, and one whose frozen worker is stopped as it wakes.
- A reset of a worker's connection to the coordinator no longer causes a restore, or spoils a stop. Before a restore the coordinator tries the lost worker's port, which takes 0.1 s if its machine has vanished.
- Text that is not UTF-8, a missing temporary folder and `chaos` with fewer workers than stages are refused with status 2, and huge numbers give no traceback. A closed standard output, and a `TMPDIR` that is cleaned or turns read-only, no longer crash a host.
- A job's exception is reported even if its message is huge or not UTF-8, and a MemoryError is not blamed on Unbroken.
- `unbroken_save_age_seconds` counts from the start until the first checkpoint, so its alert covers a run that never saves.
- A job may use `multiprocessing` pools, forked or spawned, and terminate its own processes. None outlives the run.
- A stop saves even if its SIGTERM has ended a process of the job that an example was waiting for.
- A data set that keeps a file open and seeks in it is no longer refused.
- A stall in the first steps, a busy machine, or a layer whose cost changes later, no longer makes healthy workers look slow or changes the layout for ever.
- `export` refuses an OUT that holds another model, and its files are durable when it reports success. `run` no longer deletes a user's `$TMPDIR/unbroken-etcd-*`.
- `verify` fails a damaged or missing arithmetic.json, and does not call a run exact by comparing it with itself or a copy. `verify` and `export` reject a weight of another shape or type.
- `replay` exits 2 if a live run cleans up its checkpoint, and needs `--job` if others can write to the run's folder.
- `reference` and `replay` exit 1 if the job's code ends its process with status 0.
- In a two-way pipeline, no new quotas or repair leave a micro-batch fewer workers than `--stages`. With too few replicas for that, another schedule is used.
- A worker that was briefly slow has work again after two deadlines, also if it had only just recovered from another spell. An idle worker on another machine, or a wrong layer time on slow workers, no longer changes the layout at every step.
- A preemption during the preflight no longer makes a host's workers crash.

Loops and missed failures:

- A coordinator that keeps crashing, a call in which every worker is killed, and a job that fails to load only in the workers end with an error that names the cause. So do losses whose sum overflows.
- A storm of kills that keeps striking one long call no longer fails the job. To tell it from a memory limit, the workers wait after five such attempts, so a job that is at fault fails that much later.
- A host that was cut off, frozen or starting when the run failed exits with that failure, and `status` keeps it. A late host names a damaged checkpoint too.
- A stop of all hosts writes a checkpoint even if workers are building layers or fetching state, as after one host was signalled before the others.
- A stop writes a checkpoint even if one pass outlasts `--stop-timeout`, or if both the coordinator and etcd are gone. So it does if etcd is gone and the coordinator lacks the store, provided that the other hosts hold every layer. While etcd is away, a host that has missed an election finds the winner through the store.

Bad hosts:

- One host that keeps raising, hanging, crashing, flipping bits or making wrong updates is [left out with a back-off](failures.md#a-bad-host), and no longer ends the run.
- The workers of one host no longer outvote two other hosts with the same wrong update, and one side of a tie no longer decides it alone. Doubts about several hosts no longer pause a run whose other hosts can hold a pipeline.
- When a bar for wrong results ends, all the host's workers return. Those that outnumbered the other hosts' used to stay out for minutes more.
- A cut between two workers is no longer overlooked after a layout that never stood.
- A host that keeps losing messages no longer stops the run, and one that misreads a checkpoint no longer ends it. A warning names the worker that first gave a NaN.
- A host without the store no longer blocks checkpoints or a restore, and one that reaches no peer no longer gets the healthy ones evicted.
- The counts of faults survive a failover and a lost relay. One host's hiccups no longer make the run wait longer for another that freezes.

### Formats, protocols and costs

Measured before all fixes and the redesign (fae5830) and after nearly all (73b1c7d), with `examples/gpt.py` on 12 workers in 4 stages on 12 cores. These are
the medians and ranges of five alternating runs on an idle virtual machine. Both sides end with the same hash.

| seconds | before | after |
|---|---|---|
| a step | 1.07 (0.99 to 1.14) | 1.17 (1.11 to 1.24) |
| `unbroken plan`, which is the preflight and its imports | 3.1 (3.0 to 4.0) | 4.7 (4.5 to 4.7) |
| from the command to `started` | 3.1 (2.9 to 3.4) | 5.7 (5.5 to 6.0) |
| from the command to the first step | 4.8 (4.4 to 5.1) | 7.3 (7.1 to 7.8) |

So a step costs 9% more. Earlier series put that, and most of the longer start, on the first fixes for lost work and wrong answers (506cd13 to b820f0b).
A job with its own optimizer or scheduler takes a few seconds more to start. The time that a fault costs has not been compared again: an attempt with `chaos` ran out of time on both sides.

- `run.json`, `arithmetic.json`, the status and the files in `fingerprints/` end with a `checksum`, so `verify` finds a changed digit. Files without one are read as before.
- `fingerprints/footprints-*.json` records the memory that PyTorch and the job take by themselves. Hosts that measure within 16 MiB of it plan with it.
- A worker's problem can be of the kind `damaged`, and names the sender of a lost message. In a run with hosts to spare, a damaged checkpoint is read up to three times before the run fails.
- If one side of a tie is lost and the other is needed alone, the run pauses until a worker returns or joins, even if the sound side is the one that is left.
- While a host's home directory hangs, each later wait for it is twice as long.
- In a two-way pipeline with two replicas, a slow worker keeps half of the micro-batches, and a lost one costs the step in progress.
- A snapshot travels in pieces of 512 KiB. In a new layout its receiver asks for one layer state at a time and confirms each piece, so a move no longer overlaps
  with the building of layers, and a worker takes from one peer at a time. `Transfer` has a field `forwarded`.
- Shards have the same format. A tensor of over 16 MiB is read in requests of 8 MiB, and the parts of a frozen one that differ from its builder's are read twice.
  State of 256 KiB or more is mapped outside the heap. malloc's caches of small blocks are off, which makes steps of tiny layers about a tenth slower.
- The store may have `failure.json` and `stops/`, and `status.json` has `failure` and `stepped_at`. Heartbeats carry `setbacks`, `Quiesce` has `for_a_stop`, and `Inventory` has `in_pass`.
- A paused host reads one small file each deadline. A host with unsaved steps and no coordinator takes up to two deadlines longer to stop. A host exits if its worker cannot start while the run is paused for 12 deadlines, where it used to wait.
- Hosts compare a protocol number, so they refuse all earlier versions. The claim in etcd has `flags`, `workers`, `predecessor` and `stopped`, and `status.json` has `job`.
- After a run was killed and not stopped, a `join` with other flags or another version waits 10 s, and any `join` up to 5 s if the old coordinator's machine is silent. A coordinator that dies before other machines have reached it is replaced 0.3 deadlines later.
- Further checkpoints that a timeline brings back are noted in new files, such as `reinstated.1.1.json`. While a lost host may have an open check, each clean-up makes one more small read.
- Each request to the store takes a thread, and is duplicated if it takes over two deadlines plus a second for each MiB. A host whose mount hangs as it starts exits 2.
  Code of the job outside its timed calls, such as `get_extra_state`, may block for at most the deadline or `--call-timeout`. `status` has the state `unknown`.
- Hosts are sent the roster of workers whenever it changes, and pass it to a new coordinator. With 512 workers on as many hosts, a failover thus carries 4 MB more, and costs the new coordinator 0.1 s. With 4,096 workers that is 22 MB and 0.9 s. Commands and inventories no longer name suspects.
- The workers of a host that dies with the coordinator are evicted after 0.8 deadlines, in place of about 1 s. A restore, or a large run's next layout, waits for that.
- Stored `evicted` events have a `key`, and may be stored twice. `history` and `--json` show neither. The roster carries the events that are not yet written, and a report lists the peers that have been silent for 0.3 deadlines. A worker watches its former peers while it loads a layout. Relays send faster heartbeats just before an eviction.
- While the coordinator lacks etcd, the roster says so, and each host that is not behind a relay polls etcd. If another has been elected they leave the first, which used to train on. Hosts without etcd then wait for it, and so does the run if it cannot do without them.
- If etcd goes away just after an election, `evicted` events wait if the worker has yet to find the winner. If half of the workers are missing, they wait until the store shows no rival: 4 s at the default deadline, or 8 s if most workers and etcd were lost together. A coordinator that stalls for 0.5 s just as an eviction is due, or twice in a row, is replaced.
- A worker hashes its state once more before it gives any away in a new layout. A first message to a host's name may wait a fortieth of a deadline.
- A layer state with an optimizer of the user's has a tensor `@notes.NAME`, with the changed attributes other than counts of updates. It is saved, but is no part of the state's hash.
- Every 32 steps each worker has at least one update by an optimizer of the user's computed again, even of a layer with more than 32 MiB of state, and waits for it. Without the memory for that, it warns.
- Reports, quiesces and hosts' heartbeats carry findings, open spot checks and rejected states. A timeline's `started` event has `checked_up_to`. A coordinator reads the mark of a failed check before each commit and clean-up.
- A mark is widened by a new file, such as `in-doubt.0.1.json`. While a lost host may have an open check, a clean-up first writes `open-checks.json`. In a new run, `torch.compile` makes up to 256 variants of a function, not 8.
- A stop waits for the host's last spot checks, within `--stop-timeout`. After a failed check, a run does not exit until the store has recorded it or the run is stopped. Each evaluation builds every layer once more in a checker.
- For an hour after a host is lost, the two older checkpoints are not renewed. A check that fails in that hour can therefore cost the steps since the loss, and 200 more.
  With `--keep-saves 4` or more, one checkpoint from before the first lost host then stays for good, in place of a recent one. `reserve.json` names it.
- Workers in groups of two or three are told after each update that their hashes match. If a failover leaves one replica that had not heard so, the new coordinator first reads the history. If the store is away, the run waits for it and restores.
- Hosts keep small notes in `$XDG_STATE_HOME/unbroken`. So a backup, or the deleted DIR of a run that was killed, needs `--forget-run` even after etcd was emptied. A new token needs it too, if the cluster was killed and not stopped.
- An update that outlasts `--stop-timeout` and the deadline makes a checkpoint due.
- A `join` that resumes a run of revision 1 changes `library` in `arithmetic.json`, so that older hosts exit 2 and do not wait in silence.
  Without `--ports`, the coordinator of such a run also opens a second port, which only refuses older hosts. Its claim in etcd names that port first.
- A noted finding also stops a moved or copied DIR that has its steps. A host that brings a new token is refused while etcd has such a note, unless it goes back.
- A host whose home is silent for 10 s warns and trains, and a noted finding that it reads later stops the run. `export` refuses there. After timeline 0, the files in `set-aside/` have their writer's timeline in their names.
- etcd has a lasting entry for each run, with the random salt of its keys. A new host that starts just as etcd is emptied may draw another, and then starts again by itself. For an hour after all hosts were killed, the two older checkpoints are not renewed.
- If a failed spot check advises a step that the run has gone back to before, the advice has `--timeline N`. Without it, the resume is refused.
- Revision 2 also changes the bits of jobs with batches that require gradients, with sparse gradients outside `nn.Embedding` under SparseAdam or their own optimizer, with `linalg.lstsq`, and of the two kinds of Hugging Face model above.
- The preflight runs about three more passes of each kind of layer, and more for a layer that counts its calls or a job that evaluates. The evaluations of a run of revision 1 get no spot checks. An alias in a manifest may be empty, for a name that an export leaves out.
- Each `--from-save` begins a timeline: a log in `history/` whose `started` event has `timeline` and `retracts_from`. After it, receipts are named `step-N.TIMELINE` and hold a copy of the manifest, so older versions cannot resume the run.
  Generations then exceed 10^18, which a JSON reader with only doubles rounds. A run can go back 400 times, with 20,000 elections after each.
- Manifests have a field `run`, so older versions cannot read new checkpoints. `status.json` has `generation`. There are two new files, `newest-save.json` and `ending.json`, and a cluster leaves one small entry in etcd for each token and `--dir`.
- Every use of a directory, and every write, delete and listing on S3, first reads 4 KiB of `run.json` (on S3, only if it has changed: otherwise the request has an empty answer). A checkpoint takes one more small write, and a status two more reads.
- A restore asks the store once more after loading. In a partition, a side that loads more slowly than the other saves keeps loading. `run` takes 3 s longer to start after another machine's run was killed, however long ago.
- Logs are written to S3 with `If-None-Match` and `If-Match`, so that a gateway which repeats a request cannot shorten them. A server that refuses `If-Match` is used without it.
- A coordinator makes one small read before each write or delete, and looking for a failed spot check takes one more read for each timeline. Going back adds the files `timelines.json` and `reinstated.N.json`. After going back, the dashboard and TensorBoard read the whole history again.
- Votes carry the learning rate, a running hash of the rates and each micro-batch's hash. The history's steps have `rates`, and a run's directory has `fingerprints/`.
- Votes also carry the hashes of the held-out micro-batches, each of which is loaded on two hosts. `Work` names disputed micro-batches. A worker that has seen a dispute spends about 1 ms more on each load. The first host loads the data that it records twice.
- `fingerprints/hashing.json` names the attributes that are not hashed. Finding them takes the first host two more loads, or about 2 s if the batches' objects have constant attributes.
- With several hosts, a micro-batch whose first and last stage are on one host is loaded once more on another. A job that mostly waits for its data can take up to twice as long a step.
- A host takes longer to start: it loads the job once more, hashes up to 5 s of data (as the first host measured it) and as much held-out data, and computes rates ahead. `learning_rate` is therefore called for steps far ahead.
- A claim has `has_log`, and a backup's `started` has `discards_from`. A host whose path for `--dir` differs from the coordinator's may wait 5 s longer to start, and a coordinator up to 2 s longer to exit.
- A new coordinator reads the end of every earlier coordinator's log, not only of the last 16.
- New runs use revision 2 of the arithmetic (`format` in `run.json`), which older versions refuse. It changes the bits of jobs that draw from NumPy's global generator. An older run keeps revision 1, and `reference --revision 1` computes its bits.
- Every vote now carries the worker's layer times, about 10 bytes for each layer. Before, only the first votes did. Each pass also measures its waits for a core.
- Every message between workers names its receiver, and a vote's checksum covers its evaluation too.
- Each tensor that crosses a cut between model chunks is copied once more. A stage that keeps its outputs for repairs holds each twice until its backward pass.
- In revision 2, a layer state's JSON may have `attributes`, `arrivals` and tagged containers, and in any revision `members`. **An older run is refused, with the reason, if its layers had other settings than the whole model's optimizer gives, or if its checkpoints lack state that matters.**
- An `optimizer` that freezes, hooks or scales parameters by the whole model, or chooses them by any attribute or by class, now trains as in the plain loop. **Its earlier runs are refused.** If `optimizer` changes parameters or reads their values, the preflight builds each layer about six more times.
- For an optimizer of your own, each update hashes its constant attributes twice, the preflight makes more trials, and a stage that shares a tied weight briefly builds the layer that initializes it. A job that needs the whole model's optimizer has its layers probed twice, which with 744 groups adds 1.3 s for each layer.
- The history's steps and the decisions have `held_out`. Beyond the table of rates, votes have `rate_share` and results `carried_rates`. `fingerprints/hashing.json` has `constants`, and `rates.json` has `owners` and `skipped`.
- The history's steps have `rates_from`, and `rates.json` has `is_random`. Random rates have other hashes, so an older run with such rates compares only samples at its first resume.
- Each held-out micro-batch takes about 1 ms longer to load. A checker also compiles evaluations. A run's first start takes up to 2 s longer if its batches have constants. The preflight makes up to 48 more passes for a count in a tensor.
- A process whose batches have a mark, such as a rank, loads them twice, and runs the forward pass of the first and the last layer twice. A batch whose objects have caches is loaded twice.
- A resume of a job with several epochs and a large data set can take 5 minutes longer. Beyond the table of rates, a worker first steps a miniature of its `lr_scheduler` through all earlier steps. The run waits for that, unless the worker joins in the background. `rates.json` has `corners`, and `Learn` has `step`.
- A starting host computes the rates of all saved steps, however long that takes, and each worker keeps 4 bytes for each step.
- A quiesce can start a checkpoint. A stop may abandon the step under way, and so may a hand-over after a quarter of `--stop-timeout`. The timeout's last second is kept for exiting. A host exits 5 s after the timeout at the latest, even if TensorBoard's last file is unwritten.
- `--deadline` must be at least 0.01 s, and counts as at most 12 days. A job's traceback is cut to 20,000 characters.
- `Assign` and `Inventory` name the states that the run went on from while it could not read the history. After replicas' hashes have differed, a new coordinator may read the history back to the last layout.
- The preflight takes one more process and about ten passes for a layer that grows a list or keeps a time, and one more backward pass for a layer with hooks on its activations.
- Commands and inventories carry the record of blame, and hosts repeat an incident for three deadlines. A faulty job takes up to twice as many attempts to fail.
  A mended host waits out its bar. The run pauses rather than leave a stage to a worker whose updates were wrong twice.

### A redesign for readers

The redesign itself changed no bits, commands, flags, events, environment variables or checkpoint format.

- New: `unbroken --version`, and a reference for every field of `Job`, in `help(Job)` and [docs/job.md](../../docs/job.md).
- PyTorch 2.11 is supported.
- A worker needs 72 MiB more memory and starts 1.1 s later, since PyTorch's optimizers are no longer patched. **A tight `--memory` may need raising.**
- `--exchange torch-grid` is now an alias of `--exchange torch`, which uses the all-reduce that `torch-grid` had.
- Messages, `--help`, the dashboard and the docs use standard terms, such as checkpoint and all-reduce. **A script that matches a message's wording may need updating.**
- `make audit` records a cluster on one machine and checks it against [the promises](../../tests/audit/PROMISES.md), for given seeds and both stores. What it ran before is now `make rehearse`.
- `make crowd` is now `make storm-scale`, and `benchmarks/` has four scripts: `local.py`, `cluster.py`, `storm.py` and `report.py`.
- Internal modules have moved: see the [package map](../../docs/architecture.md#the-packages). `from unbroken import Job` and `unbroken.huggingface` work as before.
- The pages `saves.md` and `watching.md` are now [docs/checkpoints.md](checkpoints.md) and [docs/monitoring.md](monitoring.md).

### Faults

This section and the next three list what had changed by fae5830.

- Spot checks compute sampled passes and updates again in a fresh process, also on other hosts. A mismatch stops the run, with the steps in doubt and the checkpoint to go back to. One of the checkpoints that are kept is now at least 100 steps old.
- Spot checks ignore edits of the job's Python files during a run, and a finding also stops a coordinator that did not hear of it.
- `--from-save` sets the newer checkpoints aside. They count again if the resume is refused, and `--from-save` can return to them.
- A layer whose evaluation depends on an earlier evaluation is refused.
- `verify` calls a run exact only if it has compared every step with another run.
- An exception in the job's code is retried on another host, and fails the run only if it repeats. A host on which errors keep recurring is evicted.
- `--call-timeout`: a layer call may outlast `--deadline`. By default its limit follows the measured times, and compiling does not count.
- A step that a fault interrupts is repaired, and keeps the survivors' work. `--no-repair` turns that off.
- The run continues without a suspected worker before the deadline, and takes it back with only the updates that it missed.
- A new worker catches up in the background. In a large run, new workers wait until they are worth stopping the others for.
- A host starts in three fifths of the time, and a restore reads the checkpoint once for each data-parallel group.
- A frozen or cut-off coordinator is replaced within the default deadline, also when etcd's leader goes with it.
- A checkpoint waits until there is room for it, so a store needs room for only one more than it keeps. It has a new folder, `claims/`.
- A jammed local disk does not stop training. A mount that hangs or goes away neither stops a restore nor spoils a checkpoint.
- `finished` waits until a suspected worker is back or evicted, and a host that missed the end of a run finishes too.
- If a host cannot write to the store, its peer replicas write its checkpoint shards. If Gloo keeps failing, the run goes on over ZeroMQ.

### Speed and size

- Workers of one host exchange tensors through shared memory, and a peer that is being sent data is not pinged.
- Between hosts, partial sums, totals and activations are bit-packed without loss: an all-reduce sends about 7.8 bytes a parameter in place of 12. Slower workers get smaller slices of it.
- Splitting a backward pass costs about half as much as before, or less, and less Python runs around each layer. The bits are the same.
- With `--exchange torch`, activations and their gradients go through torch.distributed too.
- The planner prices bytes and messages as it measures them, and may take more stages, or fewer workers, for a job that is bound by the network.
- The schedules `interleaved`, `zb-h1`, `zb-v` and `two-way`.
- Layouts follow measured speeds, and replicas offload micro-batches to each other within a step.
- Two optional C kernels: one sums gradients, with the same bits, and one multiplies matrices on AMD.
  **The second changes the bits there**; `UNBROKEN_PRODUCTS=stock` turns it off.
- In a run of hundreds of hosts, relays combine heartbeats and votes (`--fan-in`), and etcd and the store are asked less.
- A worker stays within `--memory` while layers move between workers.

### Tools

- The benchmarks are like for like: the ideal and the peers get our GEMM, and torchft trains with all its groups. **Published shares fell,** on 64 hosts from 98% to about 50%.
- `benchmarks/cluster.py --compare` alternates source trees and PyTorch's own pipelining on a cluster.
- `benchmarks/local.py` has the settings `moe` and `llama`, gives the ratio of two source trees' speeds, and with `--same-bits` fails unless their bits are equal.
- Golden tests (`tests/golden/`): the examples' bits at 31758e7, and a resume from a run directory that it wrote.
- `lr_scheduler` takes PyTorch's schedulers, and keeps each group's own rate. `learning_rate` is refused if the groups start with different rates.
- `make fuzz` generates jobs, and checks that each is refused, is stopped, or trains as the plain loop does in every layout.
- `unbroken plan`, `trace` and `replay`, with `--trace` and `--keep-saves`.
- A dashboard, Prometheus metrics and TensorBoard files.
- Evaluation on a held-out set: `eval_dataset` and `eval_every`.
- Hugging Face causal language models as layers, and `export --huggingface`.
- A Slurm script, Kubernetes manifests, a Dockerfile and a systemd unit, in `deploy/`.
- etcd over TLS, with certificates and logins.

### Earlier fixes

- A resume with edited data or code could be accepted, and spoil the run's record. The history now has a hash of each
  step's batch, which a resume checks, and a recomputed step that differs from the history stops the run (exit 2).
- Checkpoints no longer stop if the coordinator's host writes one alone and then loses the store, while another host lacks it too.
- A full store is reported at once and as such, also just after another warning about the store.
- The preflight compares isolated layers with a plain PyTorch loop. It refuses jobs that trained wrongly in silence: layers that communicate through globals, hooks on one use of a tied weight or that are not linear, shared memory, stateful schedules, losses and data sets, and modes that the job file leaves on. `reference` now makes the same checks as `run`.
- A layer that overwrites, hooks or differentiates an input that is related to another, only on a rare input or in an evaluation, stops the run. Before, a rare hook or a rare alias trained wrongly in silence.
- Spot checks stop a layer that, on rare inputs, tests two inputs with `is`, reads an attribute that an earlier layer set on a tensor, or overwrites a tensor that an earlier layer keeps. These trained wrongly in silence.
- A Python attribute that `collate` sets on a tensor now reaches the first layer and the loss.
- A gradient beyond the range of the integer sum gets a `warning`.
- Some jobs were not exact, and now are: TorchScript layers, optimizers that depend on the order of their state, and layers whose
  split backward pass gives other bits. **This may change such a job's bits.**
- Others cannot be, and are now refused: unseeded data, optimizers that count in an attribute or have a scheduler, and layers that
  leave a setting of the process changed.
- A module's `get_extra_state` is hashed, saved and exported. An older run of such a model resumes if that state never changes.
- A run fails, and no longer waits for ever, if its etcd cannot start, its workers keep dying of an error in Unbroken, or
  `--ports` is too narrow.
- A `join` whose mount is missing waits for it, if the run has a coordinator, and does not begin a run of its own.
- A write that timed out and landed late could roll a log back.
- A failover could lose an eviction, report an old step again, or show a rival's older checkpoint after a newer one.

## The first version

`run`, `join`, `reference`, `verify`, `history`, `status`, `export` and `chaos`, with the four promises, on a directory or S3.
