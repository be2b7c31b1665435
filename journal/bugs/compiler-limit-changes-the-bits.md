# With many compiled layers, a run's bits depended on its layout

Severity: wrong answer. Status: fixed.

**How it showed.** Six compiled layers of one class, each with its own number, and a held-out set. Two stages and `reference` had different hashes from step 1 on, and both exited 0.

**Cause.** `torch.compile` makes at most 8 variants of a function, and then runs it eagerly, with other bits. Each layer needed two, so which layers fell back depended on how many a process had.

**Fix.** Revision 2 of the arithmetic raises that limit to PyTorch's overall one, 256. A run that began earlier keeps 8. A job that needs more than 256, or sets a lower limit itself, can still differ.

**Test.** `tests/preflight/test_recompute.py::test_a_layer_is_compiled_however_many_other_layers_its_process_has`

**Cost.** A job that used to reach the limit compiles more.
