# The layers are compared with the untouched module

**The problem.** With no fault at all, `Job(model=...)` trained another model for 28 modules of independent testers, and exited 0. Every check compared the cut with itself.
The one comparison with the whole module took both sides from the same tape, used one batch and the initial weights, reseeded at every call, and had no loss and no gradient.

**The rule.** Before step 1, one fresh process calls the builder with no tape and no stand-in, and another builds the chain of layers. The code is in `preflight/untouched/`.

1. Both draw alike, and must have the same initial values and modes.
2. Both add the same noise to their trainable weights, since a projection of zeros hides all before it.
3. Both run step 1, the last step, two between, and the last held-out micro-batch. Each is seeded once, so the generator goes from layer to layer.
4. The loss, its count, its metrics and every gradient must agree.

It comes after the other checks, whose refusals name a cause. For a small module it runs beside them. A host that takes over a verdict skips it.

## Choices

| question | chosen | what else was considered |
|---|---|---|
| How do two processes compare gradients? | Each becomes 8 random projections as it arrives, and is dropped. Those are linear, so a tied weight's parts add up. | To send them would take the model's size in memory, twice. |
| How close must a gradient be? | Within 1e-4. Beyond that, the module repeats its passes with the loss scaled by three factors near 1, which changes every rounding. A gap of 16 times that effect is refused. | A tolerance by type would have to guess: a float32 model may use bfloat16 or TF32 inside. |
| Which noise? | One that keeps each sign. If the module still fails or gives NaN, none, and the run says so. | Plain noise makes a scale negative, and its logarithm NaN. |
| Weights beyond half of a worker's free memory? | Each large weight is a view of one random tensor. The run says that the initial values were not compared. | A file of the weights would need the model's size on disk. |
| Activations beyond an eighth? | A temporary file. Beyond 16 GiB, or a quarter of the disk, only losses are compared, and the run says so. | |
| A pass that fails in the module itself? | A warning names it. The run reports the error if it gets there. | A refusal would stop a job whose last shard does not exist yet. |

On the testers' modules, by itself, it refused all but 6 of those that the release still trained wrongly. Those 6 need a rare length or two passes in a row, or lie in `after_step`, and other rules cover them.
It refused none of their controls, and none of 56 ordinary modules, in float32 or bfloat16.

**Wrong guesses.** Zeroing all new memory in every build, so that uninitialised weights agree, touches every page that the tape only pretends to allocate. The tape now zeroes the results of `empty` itself.
And `requires_grad` cannot be compared for plain attributes: `weight_norm` keeps a computed weight in one.
Of 20 odd builders, two more were refused at first. One kept a time in a tensor. One drew the order of its blocks, which differs once it draws as a plain call does, so a difference must now outlast new cuts.

## Cost

The whole preflight on four cores of a busy machine, without and with the comparison, three times each in turn. The two sides ran one after the other. They now run at once, if two workers' memory is there.

| module | without | with | processor time added |
|---|---|---|---|
| A tiny GPT | 2.6, 3.3, 3.2 s | 3.4, 3.8, 3.6 s | 0.9 s |
| A Llama of 35 million weights, 512 tokens | 12.3, 12.9, 12.8 s | 17.1, 20.5, 24.4 s | 12 s |

That is eight passes with gradients. A module above 4 GiB gets four. No step pays anything.
A Llama of 1,497 MiB was compared in 49 s under a limit of 1,200 MiB, and no process took more than 617 MiB.

At first that failed, with 300 MiB in use. Each build leaves holes in the heap that add up to the model's size, and the limit counts them. Large tensors now get mappings of their own.
The same change took the peak of finding the cuts from 1,207 MiB to 649. And oneDNN reports a failed allocation as "could not create a primitive", which would have passed for a difference.

## The tape

An operation waits on the tape only if `cutting/deferrable.py` lists it, and its operands are plain. Any other runs at once, on the very tensors, so a write that its schema hides is made.
It also stays on the tape. Simply running it would have changed the seeds of later draws into its results, and so the bits of sound builders. 42 builders have the bits of 0.4.0.

## What no longer guesses

- **`init_weights`** was called if a search of the call stack suggested that the builder had not. A new run gets the call only if no weight has values, as on the meta device.
  The search remains in `cutting/older_builds.py`, since a stored run must keep its choice. For a new run it only prints the upgrade step.
- **Modes.** A root in eval mode gets `train()`, as after `from_pretrained`, unless the builder has set the mode of a part. Then all modes stay as built, which is what its plain loop has.
  The flags alone cannot tell the two apart, so the calls are noted. To undo only the root's `eval()` would match neither a loop that calls `train()` nor one that does not.
  At first every call counted. An independent tester showed that peft and `weight_norm` copy a parent's mode by such a call, which turned all dropout off. A library's call now counts [unless it is such a copy](bugs/library-s-mode-is-undone.md).
  And a part that only `from_pretrained` has left in eval mode gets `train()` too, as within `get_peft_model`, unless it is wholly frozen.

## Stored runs

| what has changed | a stored run |
|---|---|
| `init_weights`, modes, the rows of new tokens, weights kept in float32 | Keeps its old choice, and its bits. |
| Initial values, or the first pass | Has another fingerprint. It exits 2, and names the fork. |
| A later branch | Stops before that step counts, by `Change.CUT`, and names the fork. |
| The module is now refused | Exits 2 with the reason, and names the fork. |

## Not done

`CausalLM` is not compared with `from_pretrained` at the start. Its layers are our own code for known types, so `tests/integrations/all_types.py` makes that comparison for all of them, once.
Another version of transformers could break a type unnoticed.
