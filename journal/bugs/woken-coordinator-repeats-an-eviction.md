# A coordinator that wakes can make a death count twice, if a watcher had reported it

Severity: broken promise. Status: open.

**How it showed.** The coordinator's host froze, and another host died 0.5 s later. A watcher evicted its worker. 0.8 s after the old coordinator woke, the successor evicted that worker again, with the next key of the old term.

**Found by.** `make storm`, with seeds 10 and 2001, in two of four runs at 0f61f3ce. The 17 runs on earlier code of this release showed no such pair, so a late change may have made it likelier.

**Cause.** Inferred from the keys: the woken coordinator read a report that had been waiting, and began another incarnation. [Readers drop such a repeat](incarnations-start-again.md) only if the first event came from a later term, and a watcher's has none.
`bbf2f81a` has the same rule. Sixteen scripted simulations did not repeat it, there or here. Nor did 120 more with the real election, in which etcd was away during the freeze.

**Fix.** None was tried. A coordinator could begin no incarnation after a pause until etcd has confirmed it.

**Test.** `tests/coordinator/test_sightings.py::test_nor_can_it_if_a_watcher_reported_the_death_before_the_next_election` is expected to fail. It covers only the readers' rule.
