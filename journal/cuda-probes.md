# What a real GPU does to the four promises

**Problem.** Nothing of ours had run on a GPU, so every design for CUDA rested on guesses.

**Result.** A throwaway port of 11de66a, of about 400 lines, trained with the reference's bits through kills, repairs and restores. Exact sums and determinism together cost a bare loop 5% at best, at 4,096 tokens a micro-batch.
The port's own overheads cost far more. Neither the port nor the probes are in this repository. [cuda.md](cuda.md) has what was built from them.

All numbers are from one H200 with PyTorch 2.11 and Triton 3.6, and each probe ran once. The large model is a Llama with 1.04e9 parameters, and a step has 65,536 tokens.

## Bits

| job | workers | faults | steps with the reference's hash, loss and norm |
|---|---|---|---|
| `examples/llama.py` | 3 | a kill, repaired | 24 of 24 |
| `examples/gpt.py`, with dropout and tied weights | 3 | four kills, three restores | 24 of 24 |
| a small Llama with its own Lion | 3 | a kill, repaired | 18 of 18 |
| the large model | 1, and 2 in two stages | none | 13 of 13 each |
| the large model | 4 in two stages | a kill, repaired, and a rejoin | 8 of 8 |

No run had a freeze or a resume, and the large model wrote no checkpoint.

- With strict determinism, three processes got the same gradients in each of six repeats: eager and compiled, and with flash, flex or cuDNN attention. Without it, or with `warn_only`, every repeat with the default attention differed.
- In strict mode PyTorch refuses cuDNN's attention and takes flash. cuDNN's deterministic backward pass works if it is called directly, through its front end.
- A tensor's alignment changes bits: an offset of 2 bytes in a product, 2 or 4 in `rms_norm`, and 4 or 8 in a float32 sum. Received tensors must be aligned alike.
- AdamW's bits depend on neither grouping nor alignment. Its fused, foreach and single forms differ from each other, and the fused one from the CPU's.
- The integer sums in Triton equalled the CPU's in 20 of 20 cases. 32-bit sums turned 0.04% to 3% of the elements to zero.
- `torch.hash_tensor` missed two flipped signs, and a rolled tensor. Our own hash saw both.

## What exactness costs in a bare loop

These loops are compiled, with bf16 copies of float32 weights. The figures are percentages of the fastest plain loop, each the median of three steps.

| micro-batch | 1 x 2,048 | 2 x 2,048 | 4 x 2,048 | 1 x 8,192 |
|---|---|---|---|---|
| the fastest plain loop, tokens/s | 72,700 | 81,500 | 85,000 | 69,400 |
| deterministic: flash | 89 | 89 | 90 | 71 |
| deterministic: flex | 98 | 97 | 98 | 92 |
| deterministic: cuDNN directly | 78 | 100 | 100 | 97 |
| integer sums, not deterministic | 63 | 93 | 95 | 96 |
| both: flash | 64 | 83 | 87 | 69 |
| both: cuDNN directly | 55 | 89 | 95 | 93 |
| both: cuDNN directly, four micro-batches added in one pass | 74 | 95 | 98 | 95 |
| both: flex, four in one pass | 94 | 94 | 95 | 90 |
| plain, eager autocast | 76 | 79 | 82 | 86 |
| both, eager autocast | 61 | 68 | 73 | 61 |

The first column's exact rows vary by up to a quarter between steps, probably because the host cannot launch kernels fast enough.
For 1e9 elements, adding bf16 to int64 takes 4.4 ms, or 1.4 ms with four in a pass, against a plain loop's 2.4 ms. The generic `GradientSum` takes 129 ms, so kernels are needed.
Hashing the whole state of 12.4 GB takes 12 ms on the device. Through the host, 4 GB take 3.3 s.

Two ideas lost. A second stream for the sums gained at most 1%. Adding to the sums within the product took at best 0.88 ms a block at 4,096 tokens, against 0.79 ms for cuBLAS followed by four in a pass.

## The port

It runs the large model eagerly under autocast, with micro-batches of 2 x 2,048. All workers share the one GPU.

| | median step |
|---|---|
| a plain loop, not deterministic | 1.01 s |
| `reference` | 1.27 s |
| one worker, without spot checks | 1.34 s |
| two stages, without spot checks | 1.41 s |
| two stages of two replicas, without spot checks, with a kill | 5.7 s |
| one worker with the spot checks of 11de66a, in steps 2 to 4 | 6.8 s |

One worker launches 26,600 kernels and waits for the device 112 times in a step. Replicas are slow because their all-reduce goes through the host, and spot checks because each layer's 250 MiB do.

## Processes

- A fork cannot use CUDA after its parent has called `is_available`, or has run a backward pass or AdamW even on the CPU. `device_count` and the check through NVML are safe.
- **Checks that fork were skipped in silence:** six confined trials and four late trials in the job with Lion, probably for that reason.
- A new process needs 0.25 s for its context, and 750 MiB of the device. Its first backward pass was done after 0.4 s.
- Copying the state takes 6.7 s with `.cpu()`, and 0.23 s to pinned memory, which did not slow products down. Pinning took 3.2 s.
- Stages on one GPU were as fast through pinned buffers as through CUDA IPC: 90% of one process. Freezing or killing a peer neither stalled nor spoilt a process that read its shared memory.
- NCCL refuses two ranks on one GPU. Told that they were on two hosts, it summed int64 exactly over sockets. After a peer was killed, the survivor had not got past `abort` when the probe's 25 s ended.
