# One arithmetic, and what happens to older runs

**Problem.** At 11de66a a run kept the revision of the arithmetic that it began with: -1, 0, 1 or 2. That took 28 branches in 19 files,
up to three preflights at a start, and a second coordinator port. Some branches kept known mistakes alive, and had to guess what a job's author had meant
([one such guess](bugs/mean-weighted-on-purpose-is-refused.md) could not be made right).

**Requirement.** A run of revision 1 resumes if its bits are unchanged. Otherwise it exits 2 and names the `--init-from` that carries it on. Its bits never change in silence.

## Options

| option | result |
|---|---|
| Refuse every run of revision 1 | The least code. But most runs have unchanged bits, and all would need a new directory. |
| Trust the fingerprint, which hashes the first pass and update of each layer | Wrong. Six of the twelve jobs in `tests/golden/older_job.py` have the old fingerprint, and first do something that has changed at step 5. |
| Recompute recorded steps, and compare | It shows only the past, and costs a step or more at each resume. |
| Search the job's source for NumPy or `lstsq` | A library can call them, and nearly every job imports NumPy. |
| **The fingerprint, two refusals, and a guard in the workers** | Chosen. The guard computes nothing in an old way. It only raises, before the step counts. |

## Each difference

| what changed after revision 1 | how it is covered |
|---|---|
| Extra state is saved; dictionaries keep their order (revisions 0 and -1) | The layer's fingerprint has the state's hash. Without either, nothing differs. |
| An optimizer's attributes and containers are saved | The state of every optimizer that is not PyTorch's own has one more tensor, so the fingerprint differs. |
| `optimizer` gets a tied weight under its earliest name, and is part of the whole model's | That matters only through groups, settings, initial weights or hooks on gradients. The fingerprint has all of them. |
| A scheduler sees the whole model's groups | It may first matter late, so a job with `lr_scheduler` is refused. 31758e7 had no such field. |
| Any sparse gradient stays sparse for an optimizer that can tell | Of PyTorch's optimizers only SparseAdam can, and its rows were sparse already. Other sparse gradients that the preflight finds are refused. A later one fails the step. |
| A Hugging Face model keeps its own head, and obeys `is_causal` | The fingerprint has the ties and the blocks' outputs. |
| NumPy's seed differs from PyTorch's | Guard. After each call, the global generator must be as it was seeded, unless the job seeded it itself. Reading its state counts as a draw. |
| A batch keeps `requires_grad`; tiny float64 gradients keep their bits; `lstsq` has another driver | Guard, in the line that has changed. |
| `torch.compile` makes 256 variants, and not 8 | Guard, at a worker's ninth variant of a function. |

The guard errs towards refusing. It stops a job whose ninth variant has the bits of eager mode, for example. The fork then has the same bits.

## What was tried

- `tests/golden/older.tar.xz` has twelve runs that 31758e7 wrote. Three resume with its bits, three are refused at the start, and six stop at step 5.
- 31758e7 also trained 71 optimizers of `tests/jobs/exact/recipes.py`. No resume of those had other bits. The first fork refused nine of them, which had been trained wrongly:
  a layer had had no optimizer, or other groups, or a weight that `optimizer` freezes. So a fork now accepts those differences, from any parent.
- A wrong guess: SparseAdam on a matrix was expected to be refused. Its bits are unchanged, and it resumes.

**What remains.** 31758e7 saved a named tuple in an optimizer's state as a plain tuple. A fork gets the plain one, so an optimizer that reads it by name raises at its first update.
A job that is now refused, such as one that injects a loss, must be mended before it can be forked.
