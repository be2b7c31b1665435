# After one tie, a restart of the larger host pauses the run for good

Severity: crash or hang. Status: fixed.

**How it showed.** Machines with three workers and one train in two stages, and tie once. The larger is restarted. The run pauses, although all workers are back.

**Found by.** An independent tester of the core.

**Cause.** Each worker of [a restarted side](restarted-side-trains-alone.md) needed a replica on another machine before the disputed step, and the other machine had too few.

**Fix.** [The history's hash of all state](sound-hosts-pause-after-a-tie.md) now also stands in for those replicas if two parties can share a stage, and so compare the disputed result. That holds for any number of workers.

**Test.** `tests/simulation/test_parties.py::test_a_restart_after_one_tie_costs_only_time`.

**Cost.** None.
