# In a split of a large run, the sides depose each other again and again

Severity: crash or hang. Status: fixed.

**How it showed.** Both sides reach etcd and the store, and the coordinator's side is a little smaller. On 497 hosts that gave 8 elections, 1,194 evictions and two new steps in 35 s, where a half can make five.
On 37 hosts it gave 4 or 5 elections, which ended after 40 s. By [the design](../which-side-leads.md), the larger side wins once and stays. No bit was wrong.

**Found by.** An independent tester, at `d14d9341`.

**Cause.** Above 32 hosts, those without a relay may dial a coordinator only in turns (`RouteSelector.review` in agent/following/routes.py).
The larger side's winner inherits only the other side's relays, which the last coordinator had appointed in place of those that it had lost. So few of its hosts reach it in time, `Side.rank` (coordinator/side.py) counts only those, and the smaller side wins again.
Hosts that never reached the winner still claim all the rest of the run (`Standing._workers_beyond` in agent/following/standing.py), so they win once more.
Since 0.4.0 a winner that hears no inherited relay appoints others after 0.4 deadlines (`Relays.review`). That is not enough: 48 or 70 simulated hosts of one core still had 3 to 5 elections in 25 s. With 37 whose packets cost no time, there was one.

**Fix.** Each side makes relays of its own, and no host gives a live relay up for the other side's table. A winner keeps the rank that it claimed until its workers have come. See [stand-ins.md](../stand-ins.md#splits).

**Cost.** A winner whose side is smaller than it thought is deposed up to half a deadline later.

**Test.** `tests/simulation/relayed/test_hard_faults.py::test_the_larger_side_of_a_split_keeps_the_lead_once_it_has_won_it` and `tests/simulation/relayed/test_hard_faults.py::test_a_large_run_outlives_a_hard_fault`.
