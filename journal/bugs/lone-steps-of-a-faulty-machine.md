# A run finishes on the steps that a machine computed alone, although it has proved that machine wrong

Severity: wrong answer. Status: fixed.

**How it showed.** One machine made wrong updates for 370 steps. Two others joined, outvoted it twice, barred it, and finished with status 0.

**Found by.** An independent audit.

**Cause.** A lost dispute said nothing about earlier steps, since replicas were assumed to have checked those.

**Fix.** The history says which machine was recently alone, and [its steps are put in doubt](../evidence.md#steps-that-one-machine-computed-alone).

**Test.** `tests/simulation/test_witnesses.py::test_a_machine_that_keeps_losing_disputes_puts_the_steps_that_it_computed_alone_in_doubt`.

**Cost.** The machine's name in each step's record, while it is alone.
