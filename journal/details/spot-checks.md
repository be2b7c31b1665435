# Spot checks in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

Some jobs pass the [preflight](your-model.md#what-is-refused-before-step-1), which checks a job before step 1, and become inexact later. The cause may be a cache that a rare input changes, a
counter, or a private random generator. A faulty machine can also compute wrong gradients from correct weights. So while a run
trains, it recomputes samples of its work and compares the bits.

| what is recomputed | how often | where | what that finds |
|---|---|---|---|
| one micro-batch of each layer: outputs, loss, count, all gradients and their rounding to integers | every step | a fresh process on the same host | a layer, loss or data set that depends on what its process did before; a machine that makes random errors |
| one held-out micro-batch of each layer: outputs, loss and count | every evaluation | a fresh process on the same host | the same, in eval mode |
| one micro-batch of each layer of each worker | every 32 steps | a fresh process on another host, if there is one | a machine or a worker that is persistently wrong |
| one held-out micro-batch of one layer of each worker, or of several small layers | every evaluation, but at most every 32 steps | a fresh process on another host | the same, in eval mode |
| the gradient's norm and the update of each layer of each worker whose stage is all on one machine and has no witness | every 32 steps | a fresh process on another machine | a machine whose updates are persistently wrong, where no replica could tell |
| the updates of all optimizers that are not PyTorch's own, and of one other | every 32 steps | a fresh process on the same host | state that an optimizer or a schedule hides from [the rules for an update](your-model.md#optimizers) |
| all later layers, once with and once without running the sampled layer before them | when a sampled layer writes to a global, a closure or a class in a new way | two fresh processes on the same host | a mask or an auxiliary loss that a layer passes on outside its outputs |
| the sampled layer and the following ones, once as in a plain loop and once with tensors copied between layers | with each sample, but only if the layer returns the same tensor twice, a tensor with Python attributes, or a tensor that something keeps a reference to, or if the job overwrites or hooks an alias | a fresh process on the same host | a later layer that compares its inputs with `is`, reads such an attribute, or overwrites a tensor that an earlier layer keeps |

The sum of the gradients needs no sampling. In every step, a checksum covers each addition, on a worker and in the all-reduce, and the rounding of each total to float32. A step that fails it never counts.

The fresh process is the host's **checker**. It loads the job file itself, builds the layer, and takes the worker's
weights, just as a worker does after a resume. It is replaced every 64 steps, or less often if it is slow to start.

The checker imports the job's Python files as they were when its host started, so you may edit them during a run. Other files that
the job reads, such as its data or a configuration, must stay unchanged, or a check fails.

A worker votes for a step once its checker has answered, so a step whose check fails does not count. It waits for that as long as the step took, but 2 to 10 s. If the checker is still starting, or hangs,
training runs up to 16 steps ahead of it. If a checker dies, its samples go to the next checker. The run
does not finish until every check has an answer. A host reads the answers itself, so they count even if the worker has died. A host that is
stopped waits for them within `--stop-timeout`. `unbroken reference` runs no spot checks.

A wrong update that the replicas' hashes reveal is discarded and computed again. So a sample of an update is checked only once the run has kept it.

## When a check fails

The last 100 steps are *in doubt*, since sampling may have missed the first wrong gradients. One of the checkpoints that
the run [keeps](checkpoints.md) is always from before them.

**If the check singles out a machine, the run bars it and goes back to that checkpoint by itself.** That takes three machines. Either two agree against the third,
or two dispute a result that a fresh process on the third repeats. The barred machine's hosts exit 1, and later starts there exit 2. All other hosts start
again, with a warning that says why, and compute the steps in doubt anew. If too few are left for a pipeline, the run pauses. Machines are told apart by their
host names, so give a mended one a new name. A `--from-save`, even to the newest checkpoint, lifts all bars, unless it has `--retract` or `--accept-doubt`.

**Otherwise the job may be at fault, and the run exits 1.** So it does if it has finished already, would go back to the same checkpoint for a second time, or lacks a whole checkpoint
to go back to. Only a young run goes back to its start by itself.
The message, which is also in the `failed` event, names the layer, the worker and its host, the steps in doubt, and the checkpoint to go back to:

```
A spot check failed, so steps 163 to 262 are in doubt: worker a-90165e-0-0 on host a got different bits for output 0 in
layer 1 (Rotary), at step 261, on micro-batch 6 than a fresh process on the same host. [...] Then resume with --from-save 100.
```

`verify` fails those steps, and `export` and a plain resume are
refused. For an answer that came late, as from a host that was frozen, the 100 steps are counted from when it was due. The checkpoint from
before them is kept while that host has the check open, and for an hour if nothing is heard of the host, also across a restart. Unless `--keep-saves` is 3, that one or an older one then stays for good.

Training stops at once, but the run exits only when [the ledger](checkpoints.md#the-ledger) has the finding. The coordinator tells every worker, and each host
appends it if it can. From then on no coordinator can commit or prune a checkpoint. If the store is away or full, the run
waits with a warning. A signal ends that wait after `--stop-timeout`, with status 1. Each host has by then noted the finding [on its own disk](cluster.md#the-store-in-production) and in etcd,
if it could. The next start that finds a note appends the finding, and is refused. That holds for a moved directory too, and for a copy that has the steps in doubt.
A host with a new token cannot trust a note in etcd, so it is refused unless its `--from-save` is before those steps.

Fix the job or remove the host, and resume with the `--from-save` that the message gives. With `join`, give that flag to every host. It is [obeyed once](checkpoints.md#going-back), so it can stay on the line. From then on, the steps in
doubt are no longer part of the run's history. If the fix changes the layer's results from step 1 on, the resume is
refused, and you need a new `--dir`. If a check fails again soon after, the steps in doubt
go back no further than that checkpoint.

There may be no checkpoint that is old enough, early in a run, in a run that an older version began, or, with three checkpoints, for a host that was silent for over an hour. The message then says `--from-save 0`. To continue
from a newer checkpoint at your own risk, give its step to `--from-save` and add `--accept-doubt`. `verify` will still fail those steps.

## What sampling can miss

- **Rare faults.** If a fraction p of a layer's micro-batches is wrong, the chance that n samples miss it is (1 - p)^n.
  With p = 0.1, about one run in 7,000 continues for more than 100 steps. Its first wrong gradient
  then lies before the steps in doubt. With p = 0.001, the fault takes about 1,000 samples to find. A single wrong micro-batch
  is found only by chance. A machine whose checker repeats its mistake is found only by another host, which gets a sample every 32 steps.
  A short last micro-batch is checked in every second period.
- **A fault that all processes share,** such as a layer that reads the date, or a file that changed for every host.
  In a run with only one host, that includes a machine that is always wrong in the same way.
- **A host that leaves** within 32 steps of going wrong, and the last 16 steps of a host that dies while training has run ahead of its checker.
- **A value passed to another stage outside the layer's outputs,** if that starts only after the preflight, and the value either is not held in a Python
  object near the layer's code, or matters only with trained weights.
- **A layer that behaves differently on copies of an earlier layer's outputs than on the originals,** if that starts only after the preflight, and one of these holds:
  - it happens only in an evaluation, or only with the trained weights of a layer on another host;
  - the effect is no larger than rounding, or it is on a gradient while the plain loop's backward pass raises an exception;
  - the layer writes through `.data` to a tensor that only autograd keeps, which gives a plain loop a wrong gradient;
  - the layer overwrites a tensor that the earlier layer keeps, and the earlier layer refills that tensor on the sampled inputs and reads it without refilling only on other inputs;
  - the layers together are [too slow or too large](../chain-check.md#cost) to run for every sample. The host then warns.
- **A compiled layer's evaluation, if static and dynamic shapes give it different bits.** The checker cannot know which a worker has used, and warns.
- **An error of the coordinator's machine** in a reported metric or an evaluation's loss. The workers check a step's loss, norm and clipping factor.
- **A rare wrong update in a stage that is all on one machine, if no other has the memory for [a witness](failures.md#a-bad-host).** Elsewhere the replicas compare every update.

## Checking everything

Give every host `--checks all` if even one wrong micro-batch must not count. It changes no bit, so you can add or drop it at any start.

- A worker votes for a step only when a checker on another machine has repeated each of its passes, with the same bits. A difference is [a failed check](#when-a-check-fails), and its step never counts.
- Two machines hold each stage, and compare each sum and update. If the run has only one machine, or the others lack the memory, it pauses with a warning. So the flag is of use only with `join`.
- `unbroken verify` says which steps were checked in this way.

Expect less than half the speed. Each worker sends its weights, and the inputs and output gradients of all its layers, to another machine in every step. It keeps those until the step's end, in addition to `--memory`.
Evaluations are still sampled, and a fault that all processes share is still missed.

## What it costs

Each step computes one more micro-batch, and copies the weights. The step waits for that, so a job with few micro-batches for each worker pays most.
Another thread copies a large layer's weights while the step goes on. [The journal](../step-costs.md#the-budget-was-undone) has measurements.
A job whose layers must be [checked together](../chain-check.md#cost) pays more: a quarter to a half
of a micro-batch for one such layer, in our two measurements.

A host has up to one checker for each worker. Each loads the job, so a data set that is held in memory gets as many more copies. A check takes about five
times the memory of its layer's weights, in addition to `--memory`. If the host lacks that memory, if the job cannot be loaded again, if it keeps raising in a checker, or if
a check has no answer for 20 s, training continues and the host warns that spot checks are being skipped.

Whatever your job file, layers and data set write to files or servers, they also write in each checker, so open any log file for appending.
What they print in a checker is discarded.
