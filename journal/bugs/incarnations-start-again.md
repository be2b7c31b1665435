# After the loss of every whole table, evictions were hidden or missing

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator's host and all relays died together. A worker that had been evicted once before then got no second `evicted` event, and the dead hosts' workers could get none at all.

**Found by.** `tests/agent/test_relays.py`, in a run of the whole suite.

**Cause.** Only hosts that use no relay keep the whole [table of sightings](../watchers.md). With all of those gone, the successor counted each worker's incarnations from 0 again. An eviction's key is its incarnation, so readers dropped the new event as a repeat.
The successor also took its own table, when a host brought it back, for an inherited one. So it did not await the workers of the last layout.

**Fix.** A worker that the table lacks begins at the coordinator's term times a million. A table counts as inherited only if it is whole, and comes from a host that has not heard this coordinator yet (547cbf3b).
Seed 6000000764 later showed that a suspect which the last layout had left out was still forgotten. So each `Assign` now names those.
And in seed 1002 of `make storm`, a host that had been cut off brought a table from before its own eviction, whose key was then used again. So a worker that returns to the layout under a later coordinator also begins at that one's term.

**Test.** `tests/coordinator/test_rendezvous.py::test_a_worker_that_only_an_outdated_table_knew_is_evicted_under_a_new_key`, `tests/simulation/test_watchers.py::test_a_second_eviction_is_shown_although_every_whole_table_is_lost`, `tests/simulation/test_watchers.py::test_a_suspect_that_is_in_no_layout_is_reported_although_every_whole_table_is_lost`

**A later repeat.** The fix let a worker be evicted twice. If a peer's report reached a new coordinator before any table, that began a new incarnation for the missing worker, and then took the watchers' eviction for an old one.
It now adopts such an eviction (`tests/coordinator/test_sightings.py`). We inferred this cause from one failed run's history.

Seed 1003 of `make storm` then showed a repeat with no table at all. A host that had been away won while all others were frozen, and evicted two dead workers of its old layout again.
Such an eviction now names that layout, and a reader drops it if it has shown one since (`tests/simulation/test_watchers.py::test_a_death_is_shown_once_although_the_next_winner_has_only_a_layout_from_before_it`).
Seed 1007 showed the repeat on a host that had joined during a pause and seen no layout, so each eviction names its generation too (`tests/agent/test_event_feed.py`).
In seed 2004 a dead worker got a second incarnation from a coordinator that had been deposed, presumably as it woke. So the rule now holds for every eviction: it is a repeat if the admission that it ends is older than the last eviction shown (`tests/coordinator/test_sightings.py`).
