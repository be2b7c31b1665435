"""A fuzzer of jobs: each generated job is refused, is stopped, or trains as the plain loop does in every layout.

A job mixes harmless features (harmless.py) with at most one trap (traps.py): code that cannot be trained exactly.
features.py names both kinds, generator.py turns a seed into a job file, and oracle.py runs that file with the real
commands (commands.py) and compares the result with a plain PyTorch loop (plain_loop.py).

With `--modules`, whole_modules.py writes modules for `Job(model=...)` instead, and module_oracle.py judges them.
"""
