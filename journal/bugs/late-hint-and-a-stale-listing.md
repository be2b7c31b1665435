# A late write and a stale listing together hide the newest checkpoint

Severity: lost work. Status: open.

**How it showed.** After `saved 3`, a stage died with the coordinator, and the successor restored step 2.

**Found by.** The simulation, with seed 41000000245.

**Cause.** A delayed write set `newest-save.json` back to step 2. The listings of the checkpoints and of the history, which make up for that, were stale on the successor's host.

**Fix.** One was written, and is not merged. Before a commit writes the hint, it creates a link: a file that is named after the previous checkpoint, holds the new step, and is never changed or deleted.
A reader follows the links by name from the hint, and counts the step at their end if it has a receipt. That costs a write and a small file for each checkpoint.

It cured the bug in tests of the catalog, and 400 seeds each from 40000000000 and 41000000000 passed. But its extra requests shift the simulation's random draws, and at least five of the simulation's tests then failed:

- Seed 1000000051: a deaf worker is reported as evicted after 7 s, and is still waited for 5 s later.
- Seed 5000000040, in two tests: a worker that has two hiccups in a row is not evicted within the deadline.
- The script of a slow worker that must write the last checkpoint waits in vain, with jitter 2.
- The script of a worker and a coordinator that die during a layout fails another check than expected without its fix, with jitter 1.

None was diagnosed, and none shows without the links. Left to try: find their causes, and then merge the links.

**Test.** `tests/simulation/test_known_issues.py::test_the_newest_checkpoint_is_found_although_the_hint_was_set_back_and_listings_are_stale` is expected to fail.

**Cost.** The steps since the older checkpoint are computed again, with the same bits. Later changes have moved that seed's draws, so it no longer shows the bug.
