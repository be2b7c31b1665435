# An independent test of later branches, loaded weights, `evaluate`, and stops that lose a machine

An independent tester, a model, wrote its own jobs and drove real hosts. Its judges were a plain loop, and the `reference` of `bbf2f81a` or `d14d9341`.
The machine was overloaded, so nothing here measures speed or times an eviction. No run used S3 or cut the network.

| what was tried | result |
|---|---|
| 49 modules: loops, parametrizations, pruning, packed sequences, hooks, PEFT. 14 of them also through `export` and both ways of a distributed checkpoint | Each had the plain loop's results, or was refused. |
| 18 uses of `accumulate` and `after_step` | The same. |
| 44 modules, and one with mixup, that do something only after the first micro-batch | **15 trained another model, with exit 0.** A `Beta` sample or a local generator gave each layer other draws. A mask was all zeros if it reached a block through an attribute, an object, a closure, TorchScript or `vmap`. [All are now right or refused](whole-modules.md). |
| The earlier 42 models of libraries, after the first of those fixes | 36 had the plain loop's losses. The other six stop with a message, as they did before. |
| 37 builders that load weights, 18 of them with `from_pretrained` | No wrong weight. But `.float()` after a load, and DoRA, were refused with a false cause. Fixed. |
| `evaluate` with a forgotten `--set` | It printed another model's loss, 543 for 73, since it compared only the layers' bits at step 1. It now compares the pins, as a resume does. |
| 8 histories with another future: in forks, after skipped examples or steps, with Muon, and with a growing batch | The bits of the last job from the start. |
| 3 runs of `bbf2f81a`, killed or stopped, and then read and resumed | The same bits and exports. |
| 18 stops in a stalled update, with one machine killed or frozen from 7 s before to 3 s after | Each saved the step before, or that step, within 8 s. |
| 12 runs on up to 10 unequal hosts, with kills, freezes, lost stages, failovers, `save`, `stop`, `drain` and new schedules | No wrong bit and no lost checkpoint. In two, [`stop` missed a host that was starting](bugs/stop-misses-a-starting-host.md). |

Reading found two more. A stop's stored decision did not prove a step with an infinite `clip_norm`, and the manual's advice on `last_epoch` could shift a schedule by one step. Both are fixed.

**Each refusal of the preflight is a lead.** The first `Beta` sample was refused, since a layer's bits differed from the whole model's. That comparison sees one micro-batch, so whatever only it catches
is silent on a branch that this micro-batch skips. The commonest such branch is `mask = None` for a batch without padding. All 15 came from trying styles behind such a branch.

**Still refused, with a message.** `output_hidden_states` of transformers, PEFT's `disable_adapter()` within `forward`, and a sparse tensor between blocks.
The masks above now stop the run at the first padded batch, so give a mask to each block as an argument.
