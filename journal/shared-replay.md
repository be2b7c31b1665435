# A stage's layers share one run of `forward`

**The problem.** Since [`forward` always runs and state is compared](state-not-bytecode.md), a step of `Job(model=...)` took 1.35 to 1.40 times as long as with a cut by hand, at width 128. The target was 1.05, with no guess brought back.
Each layer replayed `forward` from its start, and compared the whole model four times. So a pass cost the square of the depth: 4.1 ms for each layer with 16 blocks, and 7.1 ms with 48.

**The limit** is the cut by hand, plus one run of `forward`'s own lines. A block of width 128 takes 11 ms for both passes, so 5% leave 0.55 ms for a layer.
A replay without any comparison would still take about 1.8 ms, and more for Llama, whose mask and angles every layer computed. No tuning of a replay for each layer could get there.

| where a layer's extra time went (profiled, 16 blocks) | GPT | Llama |
|---|---|---|
| comparing the whole model | 55% | 62% |
| answering earlier calls | 9% | 5% |
| `forward`'s own lines, the generators' marks, the log and the set-up | 36% | 33% |

## The design

Where a replay would stop, it hands its outputs to the step (`numerics/chunk.py`), gets the next layer's inputs and seed, and goes on as that layer, its *guest* (`cutting/shared_replay.py`).
The guest's own block is called, on its own copies of the values. Each call needs this evidence:

- The two layers' copies of the block are alike, object by object and bit by bit (`twins.py`). What cannot be seen into counts as a difference.
- The call has changed neither its block nor an input, and nothing outside the blocks has changed.
- No value of an earlier layer reaches it other than as an argument. Those values have a class that raises.

At any doubt or error the guest's pass is dropped, and the guest replays for itself as before. So the comparison covers what a call leads to, and the whole model only once for each chunk.
The last layer always replays alone, and keeps all its checks. So do spot checks, which thereby compare the two ways in every run.

| option | verdict |
|---|---|
| Plan the later calls on stand-ins, and make them outside `forward` | Not built. A call would lose `no_grad`, autocast and whatever else `forward` sets up, and a list of those is a guess. |
| Suspend `forward` in a greenlet or a thread | Not built. Its modes would leak into the trainer, or not reach the block. |
| Give a failed guest's result to its own replay | Not built. A pass can always be repeated, and a pause that doubles bounds the waste. |
| **Let the replay drive the step's loop** | Chosen. |

## What each change gained

In one process on a busy machine: the processor time of one micro-batch outside the modules' own calls, for 18 layers in two chunks. The calls and the backward pass take about 190 ms. One run each.

| | ms |
|---|---|
| `4148adbd` | 83 and 96 |
| only the comparison in C, with dictionaries' versions | 42 |
| only the shared replay, comparing in Python | 43 |
| **both** | **14** |
| the cut by hand | 3 |

- A dictionary's version, which only Python 3.11 keeps reliably, took a warm comparison of a Llama from 171 to 40 microseconds. Prefetching alone gained nothing that we could measure.
- With transformers' cache of keys and values, one walk for a whole replay took 41 to 49 ms down to 30. Saving only one of each call's two walks gained nothing.

## Whole runs

`benchmarks/whole_module.py` on an idle machine with 32 cores, `4148adbd` and `d689b811` alternately, in two stages. Three cases ran side by side. The figures are the module's step over that of the cut by hand.
Every run that ended passed `verify`, and both commits had the same last hash. These runs were not compared with `reference`.

| case | before | after | seconds to step 1: by hand, before, after |
|---|---|---|---|
| GPT, width 128, 16 blocks, 6 workers | 1.21, 1.23, 1.16 | **1.04, 1.15, 0.98** | 7 to 14, 22 to 26, 16 to 25 |
| GPT, width 384, 8 blocks, 2 workers | 0.94, 1.09, 1.02 | 1.05, 1.01, 0.96 | 9 to 15, 20 to 25, 15 to 25 |
| GPT, width 128, 48 blocks, 2 workers | ten steps took over 110 s | over 110 s once, 0.75, 0.91 | 9, unknown, 65 to 69 |
| Llama, width 128, 16 blocks, 6 workers | 1.41, 1.77, 1.92 | **0.92, 1.07, 1.18** | 11 to 17, 25 to 35, 22 to 24 |
| the same with `use_cache`, 2 workers | 1.66, 2.06, 2.50 | 0.95, 1.19, 1.28 | 12 to 16, 34 to 45, 28 to 34 |

The medians are 1.04 for the GPT and 1.07 for Llama. But these short runs scatter by a tenth, so they cannot tell 1.05 from 1.10, and the ratios below 1 are noise: the deep cut by hand ran while the module's preflight did.
The count in one process says 1.06 for the GPT. **So the target is about reached for plain blocks, and missed with the cache.** The run with 12 workers that gave 1.40 was not repeated.

## What still stands in the way

- By our estimate a guest costs 0.3 ms of Python that runs on cold caches, with no part above a tenth. Each chunk and the last layer cost a replay.
- **A block that changes itself still replays alone,** as with an auxiliary loss in an attribute, a count, a hook or a table of its own. That costs 1.19 in one process, and grows with the square of the depth.
  So do evaluations, layers with `after_step`, `activation_checkpointing`, and stored runs of 0.4.0. Of some 90 modules in the tests, 41 share every layer that they can.
- **The start grows with the square of the depth,** since the preflight builds and walks the whole module for each layer. Those were 36% and 31% of its comparison, with 32 blocks.

## Wrong guesses

The tests found the first two, and an independent tester, a model, the others. All four came with this design.

- **A copy of the context is harmless.** It kept the chunk, and so every layer, alive.
- **The walk sees each way to a block.** A global that a lambda in a table named gave it an earlier layer's graph. Hence the class that raises.
- **A tensor whose version stays is unchanged.** `gate.data.fill_()` trained another model, with exit 0. Constants are now compared before each call, and an argument with a block's `id` ends the sharing.
- **A call is over when it returns.** A checkpoint within a block read an object again that `forward` had changed for the next, so the bits depended on the layout. A call that gets an object and leaves code for the backward pass now ends the sharing.
  Such a block then recomputes with its own setting, as before. A plain loop would take the last block's, and only a trial's batch shows that difference.

`tests/cutting/test_shared_replay.py` and the fuzzer demand equal outputs and logs from shared and single replays.

## The fuzzer, and transformers' types

| commit | seeds | sound modules that trained | traps: refused, stopped, trained rightly | wrong |
|---|---|---|---|---|
| before `85f3231f` | 0 to 359 | 267 of 267 | 61, 5, 27 | 0 |
| `85f3231f` | 400 to 959 | 403 of 404 | 121, 6, 29 | 0 |
| `f2d985bc`, the last | 1000 to 1089 | 70 of 71 | 15, 0, 4 | 0 |

That is 1,010 of the 2,000. Seeds 872 and 1058, a late view of a passed tensor, are refused as before. The fuzzer found neither of the tester's bugs.

Each of transformers' 204 causal types was trained as a tiny `model` with its default settings, in one process, and compared with its plain loop. 15 could not be tried.

| | 0.4.0 | `4148adbd` | `adb62c3f` |
|---|---|---|---|
| equal | 116 | 184 | 185 |
| refused | 73 | 5 | 4 |

So the 42 refusals were gone already, and only [CPM-Ant's](bugs/mirrored-comparison-is-another-branch.md) was new. BigBird replaces its modules in `forward`. GOT-OCR2, Phi-4-multimodal and Reformer call no block of their longest list.
