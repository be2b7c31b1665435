# A plan for many unequal hosts takes so long that every coordinator is replaced

Severity: crash or hang. Status: open.

**How it showed.** With no fault, 16 hosts of four workers, of unequal memory, in two racks of two sites, trained a model of 130 layers. In 80 s they had 13 to 18 coordinators, at most one step, and no warning.
With equal memory and no racks or sites they trained. Twelve hosts of three workers failed only if the coordinator had one core. Called alone, `Planner.plan` took 8 s for 512 unequal workers.

**Found by.** An independent tester, at `d14d9341`.

**Cause.** `Planner.plan` runs on the coordinator's event loop, and nothing bounds its work. `_unequal_options` (plan/planner.py) improves many guesses, each by a local search and a spreading over racks and sites.
A host replaces its own coordinator after 3 s of silence (agent/following/coordinator_client.py), and the successor begins the same plan.
In the simulation, such a pool's first plan predicts 3,850 layouts in one turn of the loop, which took 6 s of a busy machine's core. Equal hosts take 140, and 0.5 s.

**Fix.** None was tried. Plan in slices or in another process, or bound the search by a count and keep the best layout so far. A bound by the clock would make layouts depend on the load.

**Test.** `tests/simulation/test_open_slowdowns.py::test_a_plan_does_not_keep_the_coordinator_from_answering` is expected to fail for unequal hosts, and passes for equal ones. It counts predictions, so a fix that makes each far cheaper must raise its limit.
