# Every Python, PyTorch and S3 set-up that we admit

**The problem.** `pyproject.toml` admits Python 3.11 and later, and PyTorch 2.11 and later. Only one pair had ever run.
On conda-forge's Python nothing trained, and a plain `pip install` took a PyTorch three releases newer than the tested one.

**The result.** `make platforms` builds four environments: conda-forge's Python 3.11 and 3.14, each with PyTorch 2.11.0 and
the newest. In each, the README's job and the GPT train through a kill to the reference's bits.

| what broke | where | the change |
|---|---|---|
| `os.memfd_create` is missing. | All of conda-forge's Pythons, which are built against glibc 2.17 | One function calls the C library, and ruff bans the other. We compared `dir()` of eight modules of the standard library between the two builds, and use no other name that is missing. |
| `aten::cholesky` is gone. | PyTorch 2.14 and later, with `--arithmetic portable` | It is replaced only where it exists. |
| A class's `__annotate_func__` leads to all its attributes. | Python 3.14 | The check of an update does not follow it. |
| `table[0]` has other instructions. | Python 3.14 | `numerics/update/reads.py` knows both forms. |
| Triton prints 30 lines about leaks at the exit. | PyTorch 2.16's CUDA build | The cause was our `gc.freeze()`. The command unfreezes before it exits. |
| NumPy warns of the old names of its kernels, in every process. | NumPy 2.6, with `--arithmetic portable` | The names follow the installed version. |
| The split backward pass and the sparse sum of embeddings were off. | Any PyTorch that `torch_private.py` does not list | Their 220 tests pass on 2.16, which is now listed. 2.12, 2.14 and 2.15 still take the slower public API. |

Running `tests/numerics` and `tests/device` on the newest pair found the last two. The main job alone had passed with both.

## S3 and the token

The client reads the `AWS_*` variables itself. We tried 40 spellings against a server on loopback. An endpoint without its
scheme, in quotes or with a space made the client panic, and its other errors named no variable.

- **Refuse or clean?** A flawed `AWS_*` value is refused by name, since AWS's own tools would fail on it too, and the job
  may use them. An empty one counts as unset, as it does for those tools.
- **The token is cleaned instead.** A host cannot know that its line break is the flaw: the other hosts may be the ones that have one.
- **Folder markers.** The client drops the slash from a key like `pins/`, so a marker is listed as an empty file. Dropping
  only those with children would miss the marker of a folder that has been emptied. So each empty object is read once, and
  one that is absent under its listed name is a marker. A run lists at most a few empty files of its own.

## Checked at fd492f3f

| check | result |
|---|---|
| `make platforms` | It failed at first, since it did not install pytest-xdist. Then 220 tests passed on each of conda-forge's Python 3.11.17 and 3.14.8, with PyTorch 2.11.0 and 2.16.0. |
| `make demo` in a fresh clone | Passed. |
| The 31 reproducers of this release's losses, wrong answers and crashes | All passed, and so did their controls. One needs Python 3.14, and ran there. |
| The older reproducers' jobs, for three steps of `reference` | All 72 that `bbf2f81a` trains without further arguments or files have its hashes. |
| One older reproducer for most of the other jobs | 32 of 33 passed. The other needs the package datasets, and did not run. |
| The black-box audit, with one seed for two minutes | Every promise held. |
