# A simulation's test failed only after another test

Severity: broken promise. Status: fixed.

**How it showed.** CI refused 0.4.0, which had passed in a fresh clone: three cases of `test_emergency.py` "waited 100 s in vain".

**Found by.** CI. An independent tester, a model, found the mechanism.

**Cause.** The simulation keeps each planner and its answers for the life of the process. `test_a_tie_calls_in_a_spare` patches the planner so that no newcomer is acceptable, and its "no" stayed in the cache.
Those two tests in one process fail exactly as CI did. Which tests share a process changes from run to run. The workers' code also read the real clock in eight places.

**Fix.** Before each test, the suite empties every cache of the simulation, the planner, the coordinator and the worker, and seeds the global generators. After it, it restores the environment and the working directory.
While a simulated world makes a call, the `time` module gives that world's time, so new code cannot read the real one either. `make shuffled` runs three new orders.

**Cost.** None that we could measure. 38 seeds have the same transcripts as before.

**Test.** `tests/test_suite.py::test_no_test_finds_what_another_has_left_and_a_seed_decides_their_order` and `tests/simulation/test_world.py`.
