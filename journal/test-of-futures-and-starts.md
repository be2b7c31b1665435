# An independent test of libraries' models, another future, step 1, stalled stops and joins

An independent tester, a model, wrote its own jobs and its own driver of real hosts. Its judges were a plain loop, and the `reference` of an older commit: `bbf2f81a` for `layers`, and otherwise `79db420e`.
The machine was overloaded, so nothing here measures speed. Only `chaos` timed evictions or cut the network, and no run used S3.

| what was tried | result |
|---|---|
| 42 unedited models from timm, torchvision, diffusers, x-transformers, vit-pytorch and transformers | None differed from the plain loop. But 15 were refused, most because they compute on labels after the head, as transformers' causal models do. That is fixed, and so is the default `use_cache`. |
| 33 modules with running statistics, caches or branches for evaluation | Each had the plain loop's losses and evaluations, or was refused. |
| 21 ways to load weights from NumPy | No wrong weight. `torch.FloatTensor(array)` crashed the build. Fixed. |
| 10 acting counts beside an `unchecked` name | One gave [wrong bits with exit 0](bugs/unchecked-hides-other-counts.md), since the declared meter referred to the settings that held it. Fixed. |
| Llama and BERT from a distributed checkpoint, through a resume with another schedule, and back | The plain loop's losses, weights and optimizer state. |
| 33 histories with another schedule, mixture or evaluation: also with kills, `--from-save`, forks, an upgrade, and frozen hosts that woke with the old job | Each had the bits of the last job from the start. Edits that reach the past through a generator or a shared object were refused. |
| 26 runs with kills and freezes in step 1, also in its second all-reduce | The older commits' bits. |
| 8 stops while an update hung on all workers, or on all but one | Each saved the step before, in 5 s. |
| 20 runs with random kills, freezes, stops, failovers and joins: with `accumulate` and `after_step`, full workers, faults during restores, joins within a step (since reverted), and over 20 unequal replicas | No wrong bit, no lost checkpoint and no hang. |
| `chaos --harsh` with relays and 12 faults | All promises were kept. |

**Still refused, with a message.** Gemma 3 and ModernBERT stop at the first padded batch if the first micro-batch had no padding, since a second mask must then pass a layer that does not use it.
So do not expect `model=` to take them on ragged data. Qwen3-MoE with `output_router_logits` and one model of x-transformers are refused at the start.
A model of one block is cut between its experts, and refused if that block has an `after_step`.

**Trained means recorded.** A host was killed just after it had printed step 13, when the store knew only of step 10. A resume then accepted a schedule that changed step 13,
and warned that it changes the steps after 10. The tester had expected a refusal. But nothing that a resume can read knew of those steps, and `verify` passed.

**Hand-written modules had missed the commonest one.** Four earlier rounds called transformers' models without `labels`. Libraries' models, called as their manuals show, found that refusal at once.
