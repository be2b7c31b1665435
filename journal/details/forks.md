# Forks in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

## What may differ

| change | effect from the fork's first step on |
|---|---|
| `learning_rate`, `lr_scheduler` | The rates that the new schedule has at that step. It counts from step 0, and not from the fork. A scheduler is stepped through the parent's steps first. |
| the optimizer's numbers, such as `lr`, `betas` or `weight_decay` | They replace the saved ones, as if you had set them in `param_groups`. With PyTorch's optimizers, the groups may differ too. Other state of your own optimizer comes from the checkpoint: each attribute, list or dictionary that an update has changed. |
| which weights are frozen | A thawed weight begins without optimizer state. |
| `dataset`, `shuffle`, `collate` | A new data set is read from the parent's position, modulo its length. One that an ancestor has read, alone or within a `Mixture`, goes on where it was left. |
| a `Mixture`'s weights or sources | Each source goes on where it was left, even if it was a whole data set, or an earlier fork dropped it. A new one begins an epoch. A source is known by its length and one example, or else, among the parent's own, by its length. `source_of` on the bare job then gives the right source, but not its index. |
| `global_batch`, `clip_norm`, `micro_batch`, `loss`, the evaluation, `steps` | As given. |
| `--arithmetic`, `--threads`, the processor, PyTorch's version | As in a new run. The bits then differ from the parent's. |
| the layers' code or settings, with `--changed-layers` | As given, if the classes' names and the weights are the same. Saved buffers and extra state replace what the builders make. |

## What is refused

Each of these exits with status 2, and writes nothing.

| case | what to do |
|---|---|
| Other layers, weights, types or ties | [Export](checkpoints.md#status-and-export) the weights, and load them in the builders of a new run. |
| A layer with other code or settings, or a buffer that is built with other values. Comments, names of variables and initial weights do not count. For a parent that only 0.2 or earlier has trained, this is a warning. | Add `--changed-layers` if you mean it. |
| Another `seed`, another class of optimizer, or another switch such as `amsgrad` | Keep the parent's, or add `--weights-only`. |
| A list of optimizers in another order, or a weight that moves to another of the same kind | Keep the parent's. |
| `per_layer=True` for an optimizer that keeps tensors or containers outside `state`, or that has several groups whose settings have changed, as by a schedule; a hook with state dropped from an optimizer of your own | Add `--weights-only`. The optimizer's state cannot be carried over. |
| A new first value for a setting that your own optimizer changes by itself | Keep the parent's value. |
| A checkpoint that is missing or damaged | Name another step. |
| A checkpoint that a [spot check](spot-checks.md) has put in doubt, even after `--accept-doubt` | Name the earlier step that the message gives. |
| A `--dir` that holds another run or another fork, or lies within the parent's | Use a new `--dir`. |

## Looking at a fork

`status`, `verify` and `replay` name the parent. `history` begins with a `forked` event for each ancestor, oldest first, and then has the fork's own steps.
To check a fork's bits, give `reference` the same `--init-from`. `--from-save` and `replay` reach back as far as the fork's first checkpoint.
`verify` fails a fork if an ancestor that can still be read has since doubted or retracted the checkpoint, and such a fork cannot be forked again.

## Runs of an older arithmetic

A run whose `run.json` lacks `first_revision` began with an older arithmetic. It resumes if its bits are unchanged. Otherwise it exits with status 2,
before any step differs, and names the `--init-from` that carries it on. `export`, `history` and `verify` work on every such run.
With `compile=True`, a layer that computes with a float from `random` stops it. For a run that 0.3.0 or an earlier version began, there is more:

| the job | what happens to a resume |
|---|---|
| compiles, and has like modules of which only some have hooks | refused at the start |
| is a fork with `--weights-only` that was resumed or laid out anew, and its `optimizer` may keep the first weights, as in a gradient hook | refused at the start |
| trains several layers and gives its optimizer the same group dictionaries in each call, or computes with a float from `random` in compiled code | stops when it first does so |

If its `format` or `first_format` is 1, these count too:

| the job | what happens to a resume |
|---|---|
| has an optimizer that is not one of PyTorch's, a hook on it, or an `lr_scheduler` | refused at the start |
| gets other groups from `optimizer` for the whole model than for each layer, or chooses by a tied weight's name | refused at the start |
| has a Hugging Face model with `is_causal=False`, or with a head of its own beside tied embeddings | refused at the start |
| draws from NumPy's global generator without seeding it, or calls `torch.linalg.lstsq` | stops when it first does so |
| has a batch that requires a gradient, a float64 gradient below about 1e-292, or over 8 variants of a compiled function | stops when it first does so |

The fork gets all that the checkpoint has. What the older version did not save, such as an optimizer's attributes, begins as the job builds it.
