# Doubts about three of six hosts pause the run for ever

Severity: crash or hang. Status: fixed.

**How it showed.** In an independent audit with three stages, two hosts had made wrong updates and were mended. A third then tied with a sound host. The run paused for good, although three hosts had never been faulty.

**Cause.** Both sides of the tie were left out first. Then each doubted worker that had a stage to itself was left out too, until too few remained. Nobody was taken back.

**Fix.** Before it pauses, the coordinator plans for all workers that are not doubted, and for all workers. In those layouts, workers change places so that each doubted one has a witness, and so that no tie is left to its own sides.

**Test.** `tests/simulation/test_bad_hosts.py::test_doubts_about_half_the_hosts_do_not_pause_the_run`

**Cost.** Such a layout can be slower, and can have a host that is barred.
