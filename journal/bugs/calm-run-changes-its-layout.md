# A run with no faults changed its layout again and again

Severity: broken promise. Status: fixed.

**How it showed.** With 1,000 workers the layout changed four times before the first fault. On 64 hosts it changed every few steps, sometimes to a slower one. After an eviction, llama-12 left its two-way layout.

**Cause.** The planner fitted the noise in the last two steps' speeds, and any predicted gain of 4% was taken at once. The trial that should undo a slower layout was erased by the same noise.

**Fix.** A new layout must first have paid for itself at later steps' speeds. [steady-layouts.md](../steady-layouts.md) has all six causes.

**Test.** `tests/plan/test_steady_layouts.py::test_a_calm_run_keeps_its_first_layout`, and `tests/plan/test_plans.py::test_a_two_way_layout_keeps_its_shape_while_two_workers_are_away`.

**Cost.** A worker that stays slow loses its layers later, and a lasting gain of under 6 to 8% is never taken.
