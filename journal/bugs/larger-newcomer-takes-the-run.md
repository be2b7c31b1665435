# New hosts that do not fit keep the run if they have more workers than it had

Severity: lost work. Status: open.

**How it showed.** A run of two workers had no coordinator, and a new host with four won the election. If it had other flags, the old hosts exited 2 without a checkpoint. If they could not reach it, they stood idle. Either way it trained on from the last checkpoint, with the right bits.

**Found by.** Its author, while fixing [a smaller newcomer](newcomer-with-other-flags-ends-the-run.md).

**Cause.** Size decides which side is the run (`agent/standing.py`). A host with other flags stands only after the run has shown no life for 10 s, and then looks just like a deliberate restart after a kill.

**Fix.** An attempt (c671ed7) let the old hosts challenge the newcomers once, and keep the run if most of them reported and were further. It [caused worse bugs](sleeper-takes-a-restarted-run.md), and was undone.
Left to try: a challenger that only counts its workers, and neither restores, trains nor cleans up until the others have given way.

The rest cannot be fixed. If half of the old workers are gone, the others see just what a host sees that has slept through a deliberate restart.
Newcomers that cannot be reached are most of the workers, and a coordinator that misses most workers must be replaced. Try a new host's flags and firewall with few workers first.

**Test.** `tests/simulation/relayed/test_newcomers.py::test_a_newcomer_that_is_larger_than_the_run_gives_way_too` is expected to fail.

**Cost.** None.
