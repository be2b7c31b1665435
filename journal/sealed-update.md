# The sealed update

## The problem

Each layer has an optimizer of its own, and a checkpoint must hold all of its state. For any Python that a job might bring, 11de66a
tried to show both by trials: updates on miniatures, resumes at telling counts, twins, confined forks. That took 3,600 lines
([one optimizer per layer](one-optimizer-per-layer.md) has their story), and still left 14 known issues. Whether code will ever do harm is
undecidable, so each new trial only moved the edge.

## The choice

Refuse the *effect*, at every real update, harmless or not. `src/unbroken/numerics/update/` has two rules.

1. Each layer runs the whole model's optimizer. Other layers' parameters and gradients are on the meta device, and a dispatch mode refuses any
   operator that would bring their values into a real tensor or into Python. A decision lists the parameters without a gradient, so that the stand-ins have none either.
2. One walk finds all that the update's code can reach. What the builders made is saved, as a difference from the build. The rest is compared before and after each update.

Audited classes skip rule 1. They are made from one layer's parameters if that gives the same groups, state, hooks and scheduler as
within the whole model, which is compared on stand-ins, without an update. Otherwise they are cut out of the whole model's optimizer.

A scheduler of the job's own skips rule 1 too, if its code names no way from the optimizer to a parameter. With stand-ins it took 46 ms for each layer and step, and without them 2.

## What else was considered

| option | why not |
|---|---|
| Stand-ins without gradients, as before | Global clipping then sees only one layer, and passes. `real.mul_(meta)` silently does nothing. |
| Tracing the update | An independent prototype failed on both Adafactors with `make_fx`, and on AdamW with `fullgraph`. |
| Finding files and sockets with an audit hook | It cannot be removed, runs for every `id()`, and sees no clock. Not built. |
| Following every attribute and method | Any configuration with a path in it, and any helper with a `save` method, would be refused. Code gets at an attribute by naming it, so the walk follows only those that reachable code names, or all if that code computes names. |
| Saving every object that the builders made | A constant of 200 MB would be hashed three times a step, and a fork could not change a setting. |
| Finding writes by `_version`, or in the dispatch mode | The first misses `.data`, and `per_layer` has no mode. Instead a large storage is marked copy-on-write with a clone that is dropped at once. PyTorch takes the mark off at any request to write, and only then is the memory hashed. |

## Wrong guesses

- **Stand-ins show all that `optimizer` does.** `nn.init.orthogonal_` returns at once for a meta tensor. A job that scaled its last matrix looked
  harmless, was built layer by layer, and differed from the plain loop. The table test found it. Now the build on real parameters is under the guard too, and what it writes or draws counts.
- **A module's attributes can be filtered by all names in the code.** `time.sleep(0)` names `time`, and so seemed to use `time.time`. Only attribute names count now.
- **Nobody chooses parameters by their device.** Code for `foreach` groups by it, and a norm within each group spanned one layer, in silence. Now a stand-in names the real device.
  That would make `torch.zeros(p.shape, device=p.device)` allocate for every other layer, so the answer is an equal but distinct object, which a function mode turns back into `meta`.
- **`functools.cache` only saves time.** It can hold a momentum buffer. The job's own caches may now hold only numbers and texts.
- **A schedule reaches little.** It reads `config.rate` or `len(data)`, and the walk went on to paths, locks and whole data sets, and refused the job. If a walk finds such
  a thing, or very much, a second one passes over each variable that the code only reads from, and watches the results of those reads. A configuration's methods are still followed.
- **A set comes back as it was.** Refilled, it iterates in another order, and looked changed. bitsandbytes showed that.
- **PyTorch's optimizers all had the plain record.** Adafactor and Muon give `torch.optim` as their module, so 11de66a took them for the job's own. They keep that record.
- **A far owner of format 2 can be found by its attributes' names.** Two optimizers in a dictionary have the same names. The reader now numbers the owners as format 2 did.

## Runs of format 2

PyTorch's optimizers keep their record, byte for byte. For the job's own code `format2.py` reads the old record, and the layer state shows that
record, with its hash, until its next update. Such a checkpoint has no state for other layers' parameters, such as their counts of steps.
Code may read those, so it would be unsafe to start them from nothing. The run therefore goes on with one optimizer for each layer, as it began. Rule 2 holds for it, and rehearsals stand in for rule 1 (below).

The fingerprint of such a job still has format 2's form, so that a resume can compare it. Where that cannot be reproduced, the resume is refused, and a fork takes the state.

## After a late refusal

The remedy, `per_layer` or dropping a hook, changes the update, so the run goes on as a fork. `agent/init_from/own_share.py` takes the layer's entries out of `state`, and keeps the numbers in attributes and in a single group.
A list with an item for each parameter of the whole model has other positions in a layer's optimizer, and so may several groups. If those have changed, the fork is refused.

## Results

`tests/numerics/test_sealed_update.py` runs every optimizer and scheduler of the deleted tests, and 20 usual recipes, against the plain loop, bit for
bit and through six loads. None is wrong. Of 27 optimizers from PyPI (pytorch_optimizer, lion, schedulefree, Prodigy, torchao, bitsandbytes), 22 are exact unedited,
Prodigy, AdamP, Lamb and LARS are exact with `per_layer`, and SophiaH needs second derivatives.

For a model of 50 tiny layers and 291 tensors, in one process on a quiet AMD EPYC. These are medians and ranges of three alternating runs:

| optimizer | planning in s, 11de66a | now | update and three hashes of one layer in ms, 11de66a | now |
|---|---|---|---|---|
| AdamW with groups | 3.2 | 2.4 | 1.5 (1.5 to 2.6) | 1.5 (1.3 to 2.3) |
| the same, fused | 3.6 | 2.5 | 1.5 (1.3 to 2.2) | 1.9 (1.2 to 2.0) |
| with warm-up and cosine | 4.7 | 2.6 | 1.9 (1.8 to 3.1) | 1.9 (1.9 to 3.0) |
| with LambdaLR | 5.1 | 2.7 | 1.6 (1.6 to 2.4) | 1.7 (1.6 to 2.6) |
| layer-wise decay | 25 | 9.0 | 2.4 (2.4 to 2.6) | 3.0 (2.6 to 4.1) |
| Adafactor | 48 | 2.5 | 2.8 (2.7 to 3.0) | 3.0 (2.8 to 4.6) |
| a scheduler of the job's own | 4.1 | 3.0 | 1.4 (1.4 to 2.1) | 3.6 (3.5 to 5.4) |
| Muon and AdamW in a list | refused | 5.8 | | 4.5 (4.4 to 6.8) |
| the same in a wrapper of the job's own | 62 | 3.9 | 4.4 (4.3 to 5.9) | 196 (161 to 220) |
| own master weights | 66 | 3.2 | 5.1 (5.0 to 7.8) | 115 (81 to 128) |
| an own average of the weights | 64 | 3.2 | 3.7 (3.7 to 6.6) | 141 (119 to 199) |

The last three rows are the price of rule 1. It grows with the number of tensors and not with their size, and `per_layer` avoids it.

### Lowering that price

Half of it was the update, and half the three records, which describe every stand-in's state. An audited optimizer that the job's code holds now skips the stand-ins, unless that code names `state` or passes a closure.
The guard remembers the results of `foreach` operators, whose meta kernels ran each time, and both have shortcuts for the usual stand-in.
These are milliseconds of processor time for the same model, each the least of eight updates in one run on a busy machine, which was faster than the one above:

| optimizer | before | after | what helps |
|---|---|---|---|
| Muon and AdamW in a wrapper | 76 | 8 | skipping |
| own master weights | 55 | 20 | skipping |
| an average that reads `state` | 69 | 48 | only the shortcuts |
| Lookahead | 87 | 59 | only the shortcuts |

The cost of a whole step still grows with the square of the depth. One optimizer for all of a worker's layers would divide it by their number, but a layer's record must not depend on its neighbours. That was not tried.

## Gaps that were closed later

An independent reader found four ways to escape the rules by accident.

**Storage.** Every stand-in had the address 0, so code that drops duplicates by `data_ptr` kept one of them. To refuse that question would refuse common recipes.
A stand-in now has an address of its own, and a storage that gives its device and size and refuses all else. A test compares every public attribute of a stand-in with a real tensor's.
`isinstance(x, torch.FloatTensor)` cannot be intercepted, so code that names both is refused.

**Sparse gradients.** No layer knows how many rows another's gradient has, so a stand-in cannot imitate one. The layer that has the sparse gradient refuses if the job's own code asks for its layout.
PyTorch's optimizers may ask, so a wrapper around SparseAdam still trains.

**The environment and settings.** They are compared before and after each update: those that change how PyTorch computes, and every other one that the code names a way to read. A list of all settings would never be complete.

**Runs of format 2,** which have one optimizer for each layer.

| option | why not |
|---|---|
| Demand `per_layer=True` at each such resume | It refuses Muon with AdamW, master weights and averages, which do no harm. |
| Replay the whole model's updates on stand-ins up to the checkpoint | It takes 0.1 s for each step of the run, at every start. |
| Track which parameter each value comes from | A norm over all matrices looks like Muon's own if no layer has two. |
| Twins in the spot checks, as 11de66a had | They are samples, and missed an effect that goes by position. |

Instead, each operator that a real update calls must also be called, from the same place in the job's code, within the first 256 updates of the whole model under the guard.
That rehearsal runs only when a new call turns up, and only as far as needed, which is usually one update. If it never makes the call, the run is refused before that step counts, and resumes with `per_layer=True`.
One of our nine stored runs of 11de66a turned out to differ from the plain loop: from update 110 it shrinks "the first parameter", which 11de66a did to each layer's. It is now refused so.

## What remains

- Code that sets out to hide can: in a logger's attributes, for example.
- Under a dispatch mode, a few of PyTorch's composite operators choose another algorithm. That changes only the rounding, alike on every worker. No recipe that was tried gets other bits than from 11de66a.
- A run of format 2 keeps the meaning that it began with where a layer's own optimizer calls nothing that the whole model's would not. So a factor of `1 / len(parameters)` that 11de66a's trials missed stays each layer's own.
