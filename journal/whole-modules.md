# An ordinary module is cut by replaying its own `forward`

**The problem.** A nanoGPT-like module trained only after four refusals and cutting it by hand. A forgotten tie then trained another model in silence, and the export did not load into the module.

**The result.** `Job(model=...)`. Each layer runs the module's `forward` from its start. The calls of earlier layers are answered from a *log* of their results' shapes, and the run ends at the first call of a later layer.

## Options for the cut

| option | verdict |
|---|---|
| Trace with `torch.export` or FX | Not built. It fixes shapes and branches. |
| `CausalLM`'s way: stubs for the blocks, and NaN for other weights | Not built for modules. It needs the rule "a block returns what it got", so it cannot take residual sums in the loop, blocks that are lists, stages that change the shape, or a skip from the embedding. |
| Meta tensors for what is absent | Not built. `torch.arange(t, device=idx.device)` would be on `meta` too, and a branch on a value cannot be followed. |
| Copy the frame's local variables into the next layer | Not built. It depends on Python's version, and fails for nested calls. |
| **A log of every call that depends on the batch, a parameter or chance** | Chosen. A branch on a value is followed, since `item()` is in the log. Masks and rotary angles are not in it, so each layer makes its own, and a cache that fills at first use changes nothing. |

A trial in the preflight runs the whole module on the first micro-batch, one block in memory at a time. It decides only who holds which weight and which tensors cross each cut. The layers must then give every call's bits again.
A later batch that needs anything else stops the run with its line: a stand-in never reaches a real call. A log that equals the trial's is not sent, so fixed shapes pass one tensor, as a cut by hand does.

`tests/jobs/modules.py` has 34 styles, and the 32 without chance follow their plain loops within 1e-5. transformers' Llama and BERT also train as `model=`.

## What `CausalLM` shares

Both use `cutting/shell.py`: the run of `forward`, the stand-ins, the holding of parts, and the ties. What answers the other layers' calls is not shared.
Stored runs pin what passes between `CausalLM`'s layers, jobs put layers of their own between them, and its `layers` and `tied` must exist before any batch does. A log would break all three.
A second look for more to share found none. Of the integration's 2,460 lines, 830 cut the model, and the rest read sources, adapters and exports. What looks alike differs in bits or in stored names: the choice of the list of blocks,
the seeds of the initial weights, the names of a layer's attributes, and the trial, which for `CausalLM` must run without any weight or batch. A common base class for the layers would save under ten lines.
For all 204 types, the outlines, names, ties and refusals were compared before and after the move, and for the 184 that run, every layer's outputs too.

## Initial weights

| option | verdict |
|---|---|
| Build on `meta`, then call `reset_parameters` | Not built. It misses `apply`, and code in `__init__`. `trunc_normal_` does nothing there. |
| Build the whole model for each layer, and drop the rest | Not built. The time grows with the square of the depth, and a clone needs the block that it copies. |
| **Real tensors with empty storages, and a tape of the operations on them** | Chosen. Ties, hooks and attributes stay, since no object is replaced. |

Each random operation gets a seed of its own, so a layer's values need no other layer's draws. A builder that seeds a generator itself expects that generator's values, so for it the draws are really made, once in each process.
Recording takes 3 ms for each block of the model, in every build of a layer. It took 20 ms with pytrees.

## Speed

These times are with the shortcut, which [has since been deleted](state-not-bytecode.md#what-it-costs).

On 32 cores, `benchmarks/whole_module.py` trained local-12's GPT both ways at once, with 12 workers each (`60dbcfad`).

| the module's step over that of the cut by hand | three pairs |
|---|---|
| `forward(tokens)` | 0.992, 0.986, 0.975 |
| `forward(tokens, targets)`, with its own loss | 0.999, 1.019, 0.973 |

That is within the noise. In one process, the passes took 4% longer with the first shortcut, which described each result as the log does, and 1.6 to 2.9% with the present one.
A block whose pass is one call skips the replay for any log that it has met. With only the last log kept, every new length cost it 1.7 ms, or 13% of this GPT's passes. A block still pays that for each log once, and always
if `forward` computes between the blocks or may set something that they read, or if its masks for all lengths exceed 4 MiB. The first and last layers always replay, so that `forward`'s own logging runs: they pay 0.6 and 1.4 ms.

Step 1 came after 23 to 27 s, against 10 s, since every block had its own class and so got every check. Like blocks now share their checks. `reference` then started in 14 s against 9 s, on a busy machine. The rest is the trial and the comparison, which a later host now takes over with the first one's verdict.

## Wrong guesses

- **The trial can tell which attributes a block leaves.** An independent test had a block that sets `self.aux` only for some batches, and a hook that fills the parent's dictionary for later steps. Both losses were dropped in silence.
  The attributes that a call may set now come from its code. Each is logged, or else has a value in other layers that stops the run if it is used.
  The same test then lost late losses in an object among the arguments, and in a global. The first is now logged, and the second stops the run. So does a plain number, if `forward` names its variable, attribute or key.
  One that only another block reads is not seen, as with `layers`: all blocks have the same code, so that rule would refuse every count that they keep for a log.
- **Comparing attributes shows what `forward` has set.** With a shortcut for each length, a buffer that `forward` rebinds by the length went stale, and the loss was off by 4%. Now `forward`'s code decides.
- **A layer meets only inputs of its own mode and step.** The checks give it others. It now replays in the log's mode, and another branch is an ordinary error of the pass.
- **An `autograd.Function` can be seen through.** It gives its results their gradient afterwards, so it is one call.
- **`torch.utils.checkpoint` can stay.** Its backward pass would call other layers' blocks, so each module within it gets its own instead.
- The test of memory found that a spot checker's cache did not count frozen weights: 970 MiB at a limit of 700.
- An independent tester found three more silently wrong models, each on a branch that the first micro-batch skips. A `Beta` sample was drawn anew in each layer, a generator of the `forward`'s own did not advance in a replay,
  and a mask from TorchScript or `vmap` was computed from stand-ins of zeros. The replay trusted that it sees everything. Now it does not: a stand-in has no memory, so any unseen use stops the run, and so does any unseen move of PyTorch's generator on the CPU.
  Every `autograd.Function` is a call, and the log has the state of each generator that a call is given. Another layer's weights and buffers get a class that refuses a block's use of their values.
- In longer runs a checker still grew, to 1,270 MiB in 40 steps with blocks of 35 MB. We suspected the samples of updates and holes in the heap. `mallinfo2` showed live memory instead, 32 MiB more for each layer that the cache had dropped:
  a cut layer lies in cycles of references, and Python collects by the number of objects. `Model.keep` now collects once 8 MiB of dropped weights linger, in workers too. The same run's checkers then stayed below 500 MiB.
- **The last layer needs no names for its results,** since it sends no log. But a tensor without a gradient counts as a call only by its name, so every model that shifts its labels after the head was refused.
  That refusal had hidden a `forward` that replaces one of the model's own buffers, which now has a rule of its own.

## `accumulate`

Each sum has a hidden parameter, and what a micro-batch adds is that parameter's gradient. So repairs, learners, checksums and rescaling needed no change. It is added in the backward pass, since a forward pass may be undone.
A second all-reduce, or sums in the votes, would have needed each of those again. The price is float32's precision for the total, so counts are exact up to 16 million.
Comparing versions missed an `after_step` that wrote a weight through `.data`, so its operations are watched.
