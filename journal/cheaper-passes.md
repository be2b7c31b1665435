# Cheaper passes, and a split backward pass that costs less

[A profile](cost-of-passes.md) showed that our forward and backward passes lose their time in Python. It also showed that a split backward pass (input gradients first, weight gradients
later, as zero-bubble schedules need) cost so much more than a whole one that schedules could afford few of them. We trimmed the Python and made the split use one call of autograd.
We also tried one autograd graph for each model chunk, and traced graphs, and adopted neither, so each layer still has its own graph.
A GPT's passes now take 1.01 to 1.05 times as long as a plain loop's, and 1.02 to 1.09 if every backward pass is split.

We aimed at 1.03 for both, and **missed that wherever a micro-batch has only 512 tokens.**

## How we measured

`benchmarks/passes.py` (at commit fae5830) runs a plain loop and our passes in one process, alternating in shuffled order, with the same GEMM, allocator,
weights and micro-batch size. Our passes include the integer sums, seeding and the watchdog's bookkeeping, and exclude messages
and the work that is done once a step. Chunks have three layers, and two micro-batches are in flight.

Each figure is our processor time over the plain loop's: the mean of three runs of 3 to 5 processes each (one for
`experts.py`), with 29 of 32 cores busy, on an AMD EPYC (family 25, model 1). The runs mostly differ by under 0.02, at most by 0.04, and by 0.16 for `experts.py`. On a
processor with faster GEMMs, expect larger ratios.

| model | whole, at `ba2e306` | whole, now | split, at `ba2e306` | split, now |
|---|---|---|---|---|
| local-12 | 1.061 | 1.045 | 1.168 | 1.087 |
| local-12 with micro-batch 8 on both sides | 1.043 | 1.024 | 1.117 | 1.045 |
| cluster-64, 8 of its blocks | 1.021 | 1.012 | 1.062 | 1.024 |
| short-64, 12 of its blocks | 1.044 | 1.035 | 1.120 | 1.065 |
| convnet | 1.085 | 1.049 | 1.111 | 1.057 |
| GRU | 1.049 | 1.026 | 1.155 | 1.086 |
| Llama (`jobs/llama.py`) | 1.068 | 1.031 | 1.169 | 1.066 |
| mixture of experts (`jobs/moe.py`) | 1.049 | **1.070** | 1.226 | 1.100 |
| `jobs/experts.py`, whose layers take microseconds | 2.16 | 1.99 | 2.85 | 2.30 |

The mixture of experts got slower with whole backward passes. Its blocks have two outputs, so `numerics/relations.py`, which was added
in the meantime, walks their graphs after every forward pass. That is 1.4% of the profile.

**Our wrong guess** was that this code explains why passes in real runs take 1.3 to 1.7 times as long as the ideal's. Whole passes took only
1.06 times as long before. The ideal also runs at its best micro-batch size: at 8 the plain loop took about 7% less time per token than at 4
(0 to 12%, in separate processes). The rest lies outside the passes' own code.

## What we changed

None of these changes alters a bit of the results.

- **One call of autograd for a split pass.** The first half asks for the gradient at each GEMM and convolution, and frees the
  graph. The second half applies autograd's formula for the weight gradient to the saved input. Before, each weight needed a hook, a copy and a call of
  the autograd engine, and the graph stayed alive.
- **A chunk's graphs are examined together,** before its backward pass. Every layer evicts the Python interpreter from the processor's caches, so
  code that runs three times in a row is cheaper than code that runs once after each layer. On four local-12 blocks, a
  split pass went from 1.024 to 1.016 times a whole one.
- **Less Python around a layer.** Names, seeds and parameter lists are prepared once a step. A layer's gradients go to the C
  kernel in one call, which skips runs of zeros. A gradient that nothing else owns is not copied between layers.
- **The last layer's output is searched for NaN only if the loss is not finite.** The search only names the layer at fault, and decides nothing.
- **A layer's backward pass is split only if that defers a fifth of it,** where a tenth used to be enough. The GRU deferred 11% at a cost of up to 10%.
  We reverted this change, because it [slowed cluster-64](two-way.md#two-regressions). The planner now sets the threshold, higher on one machine than between machines.

A layer falls back to a whole pass if it has a gradient hook or a custom autograd function, or under another version of PyTorch.
The preflight compares the bits of the split and the whole pass, and spot checks recompute sampled passes whole.

## The designs that lost

They are in `benchmarks/passes_prototypes.py` at `91fb795`. We measured them as above in an earlier series, before the graphs were
examined together. A checksum of the gradient sums was the same for all. Differences under 0.02 are noise.

| design | local-12 | cluster-64 | short-64 | convnet |
|---|---|---|---|---|
| **ours, whole** | 1.037 | 1.044 | 1.043 | 1.063 |
| one graph for each chunk, whole | 1.020 | 1.018 | 1.034 | |
| traced by `make_fx`, whole | 1.054 | 1.014 | 1.045 | |
| inputs copied only when written (`_lazy_clone`), whole | 1.041 | 1.024 | 1.030 | 1.051 |
| **ours, split** | 1.080 | 1.029 | 1.058 | 1.076 |
| traced by `make_fx`, split | 1.049 | 1.037 | 1.047 | |
| split, each gradient summed right after its GEMM | 1.081 | 1.041 | 1.060 | 1.077 |
| split, two micro-batches' gradients of a weight summed together | 1.085 | 1.034 | 1.059 | |

- **One graph for each chunk** gains one or two points, but only because it leaves out what would make it safe. It neither seeds nor names
  each layer's backward pass, and a layer could tell where the stage boundaries are: by writing to its input, by the strides of a
  gradient, or by the order in which gradients are added. The remedy is a copy and a hook at each boundary, which costs most of what the design saved.
- **Traced graphs** are no faster when whole, since each operation is then called from Python and not from autograd's engine.
  They make the split free, which is three points on local-12's split passes. But a trace cannot see a branch on the data, the step or Python's
  random numbers, so no check at the start could make it safe for any job, and ragged batches would need a trace for each shape.
- **Copy on write** gains about a point. The function is private, and PyTorch refuses to make the copy inside a
  parallel loop, which could fail a job with a custom kernel.
- **The two other orders of summing** gain nothing. The integer sum takes about 1% of a pass, and the plain loop's addition of floats up to half of that.
- **The second half's GEMMs back to back,** with no Python between them (`ce7b5bc`), gained 0.002.

In a profile of a real run, garbage collection was not among the 50 largest items outside the kernels, and clearing new pages took 0.3%.

## Is it still exact?

We generated 3,000 jobs of five layers with two inputs each, from aliases, views, dimensions of size 1, in-place operations, autocast, hooks,
custom functions and checkpointing. Whole and split, in one chunk and in five, the sums and the strides of the gradients
between layers were those of `31758e7`. That search and a review found three bugs in the first form of the new split, each of which now has a test:

- A gradient that a layer only passed on kept its own strides in dimensions of size 1, where autograd gives it the input's.
  No bit differed, but a kernel may be chosen by strides.
- A hook on a weight's accumulator node was skipped if the builder or an earlier forward pass had registered it.
- A weight's `grad_dtype` was ignored.

## What is left

The profile is flat. As shares of a split pass on local-12: the integer sum 1.0%, walking the graph 0.6%, choosing what to
defer 0.6%, updating the watchdog 0.5%, seeding 0.4%, copying inputs 0.3%, checking gradients' types 0.3%. Going much lower
would take an extension that links against PyTorch.
