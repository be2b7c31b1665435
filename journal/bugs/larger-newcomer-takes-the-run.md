# New hosts that do not fit keep the run if they have more workers than it had

Severity: lost work. Status: open.

**How it showed.** A run of two workers had no coordinator, and a new host with four won the election. If it had other flags, the old hosts exited 2 without a checkpoint. If they could not reach it, they stood idle. Either way it trained on from the last checkpoint, with the right bits.

**Cause.** Size decides which side is the run (`agent/standing.py`). A host with other flags stands only after the run has shown no life for 10 s, and then looks just like a deliberate restart after a kill.

**Fix.** None. A rule that always favoured the older side would let one host that had slept through a restart throw out all the others. Try a new host's flags and firewall with few workers first.

**Test.** `tests/simulation/relayed/test_newcomers.py::test_a_newcomer_that_is_larger_than_the_run_gives_way_too` is expected to fail.

**Cost.** None.
