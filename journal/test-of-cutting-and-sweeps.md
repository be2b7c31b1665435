# An independent test of `Job(model=...)`, distributed checkpoints and the step's new machinery

An independent tester, a model, wrote its own jobs. Its judges were its own plain loop and `reference`. The machine was overloaded, so nothing here is a measure of speed.

| what was tried | result |
|---|---|
| About 100 modules, 12 of them from transformers, on ragged batches | Eight dropped an auxiliary loss or read a stale buffer in silence. Fixed. transformers' `output_hidden_states` and `output_router_logits` were refused. |
| 25 ways to initialise | A reused NumPy array gave wrong weights, and `init_weights` overwrote what a constructor had loaded. Fixed, and later also for [a change in few places](bugs/reused-array-gives-other-weights.md). An `init_weights` that the plain loop never calls may still be called, as the manual says. |
| 19 uses of `accumulate` and `after_step` | One that wrote a large weight through `.data` was evicted as corrupt until the run failed. It is now refused. |
| 11 trips into a distributed checkpoint and back | No wrong value. Adafactor, nested extra state and a repeated block were refused. Fixed, and later also for [extra state outside the blocks](bugs/export-lacks-the-model-s-extra-state.md). |
| `CausalLM(tokenizer=)`, tied and untied | The losses were within 1e-6 of those after `resize_token_embeddings`. |
| 13 counts, with and without an unrelated `unchecked` name | That name switched all trials off, and a run exited 0 with wrong bits. Fixed, and later also for [counts without a name](bugs/unchecked-hides-other-counts.md). |
| 20 flipped bits in weights, moments and frozen weights, among kills, freezes and 15 stops | All bits were the reference's, and every stop saved its last step. `verify` once failed a sound run. Fixed. |
| `chaos` with ties, skipped steps, evaluations, three optimizers, sparse gradients, stalling replicas and `--checks all`; two sites with kills; 300 new seeds of the simulation | No wrong bit and no lost checkpoint. `chaos` took a host that starts again for a failure. Fixed. |

**The first micro-batch is not the model.** Nearly every silent difference was a value that appears only in a later batch or step, and that travels beside the arguments and results. Each round of modules found another place for it.
One came from a speed-up: with a shortcut for each length, a block met the settings that `forward` had made for another length.

**Two runs of `chaos` failed on the time of an eviction,** and their cause is not proven. In one, all three hosts of the layout were lost within 4 s, two as coordinators, and an event came after 7.8 s against a limit of 5.1 s.
A scripted loss of two coordinators did not repeat that. In the other, all four hosts were dead or frozen, and a worker got no event. They look like the open bugs of [the three watchers](bugs/election-outlasts-the-rest-of-a-deadline.md) and of [a worker that nobody remembers](bugs/worker-is-lost-with-all-who-knew-of-it.md).

**A wrong guess.** One crash of two hosts cost a restore, which looked like the balancer's doing. But a step that is not finite is tried again without the first host, so for a moment the other holds the only state.
