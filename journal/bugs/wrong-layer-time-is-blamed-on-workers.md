# A wrong layer time was never corrected, so healthy workers were left out as slow, or the layout never settled

Severity: broken promise. Status: fixed.

**How it showed.** `test_a_run_that_is_entirely_frozen_blames_nobody_when_it_wakes` failed about once in 50 loaded runs, with two healthy
workers out of the layout. A layer that became six times costlier at step 20 caused a new layout in every second step, for ever.

**Cause.** Layers were timed once, from the median of two steps, which is their mean. One stall in them made a layer's time up to 290 times too
long, and its seconds also ended the calibration early. Every later error was put down to the workers' speeds.
There was a second cause. On a busy machine, a step's passes took 3 ms and waited 50 ms for a core, and those waits counted as times of layers and as speeds.
With only the first cause fixed, 3 of 30 runs still left healthy workers out for a while, with seven copies of the test on three cores.

**Fix.** A step that takes ten times as long as any of the last ten is ignored. The calibration takes the shorter of two steps. Layers are timed in every step,
and `coordinator/balancer/layer_drift.py` corrects one whose error shows on all its workers and not in their other layers. Speeds are rescaled if all workers
seem slow. A worker that has only ever run one layer, alone, still cannot be told from that layer. The layout is then stable, but `status` may call the worker slow.
Votes also say how long the passes waited for a core. That time does not count towards a sample's length. On one machine it is taken out of the layers' times,
and counts as slowness only beyond three times the median worker's.

**Test.** `tests/coordinator/test_layer_drift.py::test_one_stall_changes_nothing` and `test_a_layer_whose_cost_changes_is_timed_again`, and
`test_waits_for_a_core_that_all_workers_of_a_machine_have_blame_nobody`.

**Cost.** About 10 bytes for each layer in every vote. A worker that becomes over ten times slower is noticed one step later. After a correction, speeds are measured anew.
Each pass reads the scheduler's statistics twice, which takes about 30 µs.

An independent audit ran that test 120 times, with up to nine copies and other work on three cores. All passed, and every layout had four workers. Healthy workers did wait for a core for up to 0.57 s,
and after 0.35 s of silence the run goes on without a worker until it reports again. That probably explains the rare loaded runs that briefly had three workers. In 90 made-up runs with
slow workers, changing layers and noise, layouts still changed often after step 100 in 4, against 20 before the fix. The worst had half of its workers three times slower, and got worse with the fix.
