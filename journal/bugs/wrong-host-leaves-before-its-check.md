# A host that is wrong in every step escapes by leaving within 32

Severity: wrong answer. Status: a limit of sampling, which `--checks all` removes.

No other machine computes the wrong result a second time, so [the proof for sampling](sampling-misses-rare-faults.md) covers it. Checking more by default was tried, and cost up to 95% of the speed.

**How it showed.** A host's workers and its checker made the same mistake in every pass. Its steps counted until another host next got a sample, and for good if it left before that.

**Found by.** An independent reader of [the argument that this could not be fixed](sampling-misses-rare-faults.md).

**Cause.** Another host got each layer once in 32 steps, and no vote waited for its answer.

**Fix.** In part. In each step a host sends the inputs and hashes of one pass to a replica or a witness on another machine, which has the weights already. If the host leaves the layout, or the step is saved, that pass is checked, and a difference puts the steps in doubt.
[The design and its cost](../last-passes-and-twins.md). Its steps still count until then, as with any sampling. It escapes if no other machine holds its stage, or has a copy of the step before, or if only other layers were wrong.

An earlier attempt, 3c3ac273 with 0260fd54, was undone after an independent tester had tried it. With one of three machines slow, every vote waited for it: 36 steps in 40 s, against 223.

Each worker sends another host one layer in every step, and votes once that host has answered. The layers take turns, so a fault in one of n layers can still last n - 1 steps.
Three things had to change with it:

- A worker that had voted read its peers' messages only 40 times in a deadline. It now reads them at once.
- A check on another host would have stopped the run for a stale copy of the data, or for a NaN. The coordinator's retry needs fewer machines to handle those, so they are left to it.
- A sample goes first to a neighbour on another machine, whose link is watched, and to at most four hosts.

**Cost.** Of the attempt. In a run of several hosts, one more pass of one layer for each worker and step, and that layer's weights on the network.
These are milliseconds a step for six MLP blocks and 16 micro-batches, on two machines with one stage each. Both were host names on one heavily loaded computer, so the figures are rough, and leave out a real network. The versions ran in turns.

| job | measure | before | after |
|---|---|---|---|
| width 8, 2 rows | processor time of all processes | 192, 161, 172 | 175, 183, 209 |
| | wall time | 271, 240, 244 | 265, 278, 246 |
| width 256, 64 rows | processor time of all processes | 951, 822, 969 | 939, 948, 978 |
| | wall time | 1,399, 1,160, 1,059 | 1,446, 1,326, 982 |

**Test.** `tests/worker/test_faulty_machine.py::test_a_machine_that_gets_every_pass_wrong_does_not_escape_by_leaving` passes. This one is expected to fail: `tests/worker/test_faulty_machine.py::test_no_step_counts_in_which_a_host_gets_every_pass_wrong`
