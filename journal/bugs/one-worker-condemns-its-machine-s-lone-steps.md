# Two wrong sums of one worker put all of its machine's lone steps in doubt

Severity: crash or hang. Status: fixed.

**How it showed.** A machine with three workers had computed steps 1 to 3 alone. One of them summed wrongly twice, and its replicas caught both. The run was sound, but exited 1 and advised `--from-save 0`.

**Found by.** An independent review, with the simulation's seed 36351.

**Cause.** One worker's mistakes bar its whole machine, as a precaution. That bar was then taken as proof against all three workers.

**Fix.** Only each worker's own mistakes count. It takes two such workers, or the machine's only one. To demand all would let a machine with an idle worker escape.

**Test.** `tests/simulation/test_bad_machines.py::test_one_worker_s_mistakes_do_not_put_its_machine_s_lone_steps_in_doubt`

**Cost.** None.
