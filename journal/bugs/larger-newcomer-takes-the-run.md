# New hosts that do not fit keep the run if they have more workers than it had

Severity: lost work. Status: cannot be fixed.

Fixed for hosts with other flags, if most of the run's workers are still there. The status is that of the rest.

**How it showed.** A run of two workers had no coordinator, and a new host with four won the election. If it had other flags, the old hosts exited 2 without a checkpoint. If they could not reach it, they stood idle. Either way it trained on from the last checkpoint, with the right bits.

**Found by.** Its author, while fixing [a smaller newcomer](newcomer-with-other-flags-ends-the-run.md).

**Cause.** Size decides which side is the run (`agent/standing.py`). A host with other flags stands only after the run has shown no life for 10 s, and then looks just like a deliberate restart after a kill.

**Fix.** Hosts that find their run begun again with other flags challenge the new coordinator once, whatever its size. If over half of their workers then report, their claim says which step they had reached.
Newcomers that have not got as far exit 2. Those that have, take the run again, and no step is lost. A rule that always favoured the older side would let one host that had slept through a restart throw out all the others.

**What remains.** Two sides that cannot work together, of which one must give way. No saved step is lost, and no bit changes.
If half of the old workers are gone, the rest see just what a host sees that has slept through a deliberate restart, and must be refused like it.
If the newcomers cannot be reached, they are most of the workers, and a coordinator that misses most workers must be replaced. Favouring the old side would leave them idle for the rest of the run, to save the steps since one checkpoint.
The old workers keep their state meanwhile, so the side that got further counts once the network is mended. Try a new host's flags and firewall with few workers first.

**Test.** `tests/simulation/relayed/test_newcomers.py::test_a_run_that_wakes_keeps_its_place_against_larger_misfits_if_most_of_it_is_there_and_it_is_further`.
`tests/simulation/relayed/test_newcomers.py::test_a_newcomer_that_is_larger_than_the_run_gives_way_too` is expected to fail for a newcomer that cannot be reached.

**Cost.** A host that has slept through a kill and a restart with other flags can cost two elections, even if the new run is larger. The claim has two more fields.
