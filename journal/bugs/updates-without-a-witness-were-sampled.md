# A stage with no room for a witness has one update in 32 checked

Severity: wrong answer. Status: a limit of sampling, which `--checks all` removes.

No other machine computes the wrong result a second time, so [the proof for sampling](sampling-misses-rare-faults.md) covers it. Checking more by default was tried, and cost up to 95% of the speed.

**How it showed.** A machine held a stage alone, and no other had the memory to be its witness. It got one update wrong, and the run finished with wrong bits.

**Found by.** An independent reader of [the argument that this could not be fixed](sampling-misses-rare-faults.md), which was one from cost.

**Cause.** Another machine repeated each layer state's update once in 32 steps.

**Fix.** In part. If no placed worker has the memory, a spare on another machine of the same site joins the stage with no micro-batch, and so repeats every update (`enlist_spares`).
That passes over a spare with a thin link, and a two-way schedule. It also ended the changes of layout that came each time a slow spare was tried again: three in 300 simulated steps, against seven.

With no spare either, the case stands. The attempt below, 3c3ac273 with 0260fd54, was undone after an independent tester had tried it. With no fault at all, workers reached 964 MiB under `--memory 870MiB`, against 769, which a hard limit would kill. At 100 Mbit/s a step took 17.4 s, against 0.77. Sending one piece at a time would mend the memory, and was not built: it sends the same bytes, so the slow link's figure would stay. Left to try: a witness that keeps the stage on its disk, and is sent only the sums.

It repeats all of them. Before an update, the worker copies the state and the summed gradients: to memory as far as that is spare, and otherwise to `TMPDIR`.
The other machine gets one copy at a time while the next step is computed, and that step's vote waits for the answers. Replicas on one machine share the work, and send it a step later, once their hashes have agreed.

No vote follows the last update before the run ends or the machine leaves, so the checks of that one, or with replicas of the last two, may be cut short.
Without room for the copies, or without an answer for 20 s, the host warns, and fewer updates are checked.

**Cost.** Of the attempt. With Adam, such a stage sends 16 bytes a parameter in each step, and the other machine builds each layer anew for each update.
With [the larger job here](wrong-host-leaves-before-its-check.md) and no witnesses, on the same loaded computer, a step's processor time rose from 794, 705 and 798 ms to 1,083, 1,151 and 1,233.
Its wall time rose from 1,135, 1,050 and 893 ms to 1,394, 1,378 and 1,093. A slow network would add much more.

**Test.** `tests/worker/test_faulty_machine.py::test_the_run_bars_a_faulty_machine_and_ends_with_the_right_bits`, with one wrong update, is expected to fail.
`tests/simulation/test_witnesses.py::test_a_spare_that_is_too_slow_for_passes_repeats_the_updates_of_a_stage_without_a_witness` passes.
