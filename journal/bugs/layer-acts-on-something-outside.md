# A layer acted on the clock, on an edited text or on another layer's global, and the run exited 0

Severity: wrong answer. Status: fixed.

**How it showed.** A layer that halved its output from a certain time on had bits that no other run repeated. So had one whose scale came from a short file that was edited.
A block that left a number in a global for a later one, for large inputs only, had the loss 77.3 for 84.3 on two hosts. `verify` passed each time.

**Found by.** An independent tester, from the manual's limits.

**Cause.** The reading of a pass's code began only at counts and variables. Every short text was exempt from the pins. And a spot check tried later layers with their initial weights, whose zeros hid the number.

**Fix.** [The reading begins at clocks, files and globals too](../outside.md). A spot check gives later layers made-up weights.

**Test.** `tests/preflight/test_outside.py`, and `tests/data/test_late_reads.py::test_a_short_text_that_is_edited_during_the_run_stops_it`.
`tests/jobs/failing_machine.py` plays a faulty machine by texts that its layer reads, and now names those in `unpinned_files`.

**Cost.** One or two more passes for each kind of layer, in the preflight.
