# A failed spot check that was marked after --from-save was ignored, even if the run still built on its steps

Severity: wrong answer. Status: fixed.

**How it showed.** An independent audit let a host mark its finding only after the user had gone back for another reason. The wrong steps stayed in the
history and the charts, so their recomputation exited 2. That refusal made the wrong checkpoints count again. If the mark came after it, or after a
`--from-save` to one of them, the run went on from wrong weights. The host that had made the finding also rejoined by itself.

**Cause.** A mark was void once any later timeline had begun before its steps, and only a timeline's own event could retract steps.

**Fix.** `checkpoint/records/markers.py` follows the steps in doubt through the timelines. A timeline inherits them if it starts within them, or brings
one of their checkpoints back, which it now records first. If the current timeline has them, the finding stands. Otherwise every reader of the history
takes them as retracted, and the host that was left behind exits 1. A second late finding cannot narrow the first.

**Test.** `tests/agent/test_going_back.py::test_a_late_finding_stops_a_run_that_has_brought_its_steps_back`, `test_the_steps_of_a_late_finding_do_not_bind_the_new_timeline`

**Cost.** After going back, reading the history takes a small read for each timeline. A coordinator that read the history before the mark still exits 2
when it recomputes a wrong step. The next start succeeds.
