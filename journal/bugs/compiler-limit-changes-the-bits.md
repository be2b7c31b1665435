# With many compiled layers, a run's bits depended on its layout

Severity: wrong answer. Status: fixed.

**How it showed.** Six compiled layers of one class, each with its own number, and a held-out set. Two stages and `reference` had different hashes from step 1 on, and both exited 0.

**Cause.** `torch.compile` makes at most 8 variants of a function, and then runs it eagerly, with other bits. Each layer needed two, so which layers fell back depended on how many a process had.

**Fix.** Revision 2 of the arithmetic raises that limit to PyTorch's overall one, 256. A run that began earlier keeps 8.

**Test.** `tests/preflight/test_recompute.py::test_a_layer_is_compiled_however_many_other_layers_its_process_has`

**Cost.** A job that used to reach the limit compiles more.

**Found by an independent audit.** A job that needed more than 256, set a lower limit itself, or began in revision 1 still fell back, with exit 0. Now no process falls back at the limit.
A worker and `reference` stop there, and name the layer and the setting to raise. The preflight, the checkers and `replay` compile on, since they hold more layers than a worker.
PyTorch's own `fail_on_recompile_limit_hit` would refuse every job that sets `suppress_errors`. The cost: a job whose eager bits happen to equal its compiled ones must raise the limit too.
An older run that had fallen back stops as well, and with a higher limit its later steps are compiled.
The tests are `test_a_job_stops_instead_of_falling_back_to_eager_mode` and `test_a_checker_compiles_past_the_limit_that_would_stop_a_worker`, in the same file.
