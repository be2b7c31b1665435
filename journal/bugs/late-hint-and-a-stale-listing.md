# A late write and a stale listing together hide the newest checkpoint

Severity: lost work. Status: open.

**How it showed.** After `saved 3`, a stage died with the coordinator, and the successor restored step 2.

**Found by.** The simulation, with seed 41000000245.

**Cause.** A delayed write set `newest-save.json` back to step 2. The listings of the checkpoints and of the history, which make up for that, were stale on the successor's host.

**Fix.** None was attempted. Left to try: hints that are numbered and never overwritten, which a reader can follow by name.

**Test.** `tests/simulation/test_known_issues.py::test_the_newest_checkpoint_is_found_although_the_hint_was_set_back_and_listings_are_stale` is expected to fail.

**Cost.** The steps since the older checkpoint are computed again, with the same bits. `make simulate` fails at that seed.
