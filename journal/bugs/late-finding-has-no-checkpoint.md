# A spot check that failed late left no checkpoint to go back to, or named one that was in doubt

Severity: lost work. Status: fixed.

**How it showed.** A faulty host froze for 200 steps before its check failed, and the advice was `--from-save 0`. By reading: an answer that came after training had stopped waiting for it was counted from the worker's newest step, so the advised checkpoint could hold the wrong step itself.

**Cause.** Checkpoints were kept by the run's newest step, and the doubt was counted from the worker's. A second finding never widened the first one's mark.

**Fix.** The doubt is counted from the step at which the answer was due, and an older finding widens the mark. The coordinator tracks each host that has left the layout or has a late check (`coordinator/open_checks.py`), and prunes as of that step until the host's checks have ended.
Workers remember that for a successor. A silent host cannot be told from a dead one, so it gets an hour. Keeping a checkpoint for each for ever would need unbounded room, and keeping only the oldest would send every finding back to the run's first failure.
A finding after that hour still stops the run, and [may name step 0](finding-of-a-long-silent-host.md).

**Test.** `tests/checkpoint/test_retention.py::test_a_checkpoint_from_before_an_open_check_is_kept_and_so_is_a_recent_one`, `tests/checkpoint/test_in_doubt.py::test_the_doubt_of_a_late_answer_is_counted_from_its_sample_and_widens_an_earlier_mark`, `tests/simulation/test_simulation.py::test_no_finding_of_corruption_is_forgotten`

**Cost.** No more room. For an hour after a host is lost, another finding goes back to about the time of that loss.

**Found by an independent audit.** A host whose checker was always over 10 s behind, as is normal with long steps, held the two older checkpoints for the whole run, so a finding could cost weeks. Its entry now moves on with its answers.
A restart forgot the lost hosts, and a mark could name a checkpoint that a clean-up for a lost host was deleting. A clean-up now first writes those hosts to `open-checks.json`. With a host lost at every step, the kept checkpoints
do move on, and a finding goes back at most about two hours. `tests/checkpoint/test_in_doubt.py` has a test for each.
