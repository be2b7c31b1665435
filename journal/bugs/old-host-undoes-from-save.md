# A host that was frozen or cut off brought its steps in doubt back after --from-save

Severity: wrong answer. Status: fixed.

**How it showed.** A spot check failed while one host was away. The run went back as advised, the host woke, and all workers took its later state. The
run exited 0 with a wrong hash.

**Cause.** Going back changed only the store's files. A coordinator continues from the latest step that workers hold, and nothing said that a step had
been taken back.

**Fix.** Each `--from-save` that is obeyed begins a timeline, with one write (`checkpoint/timelines.py`). The timeline is the highest digit of the
term, so every command, claim, shard and log carries it. A host that learns of a later timeline starts again as a new process, and a coordinator
dismisses a worker of an earlier one. A host that missed a failed spot check exits 1, since it may be the faulty one.

An independent audit found that one damaged record blocked every resume, and that each look at the timelines read all their records,
of which there can be hundreds. `timelines.json` now holds a copy of them all (`tests/checkpoint/test_timelines.py`). Looking for a failed
spot check still takes a read for each timeline.

**Test.** `tests/agent/test_going_back.py::test_a_frozen_host_rejoins_without_its_state_and_the_same_line_then_resumes`, and the simulation's seeds
from 40000000000

**Cost.** A run can go back 400 times, with 20,000 elections after each. Generations then exceed what a double holds exactly. Older versions cannot
resume a run that went back.
