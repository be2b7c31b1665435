# The dashboard and `status` showed what did not happen

Severity: wrong answer. Status: fixed.

**How it showed.** A skipped step had the loss 0 in `status`, and an earlier step's on the dashboard. A clean stop was recorded as a pause. The gradient norm was of another step than the one shown. A constant rate was drawn as a staircase, and a metric's range was that of its means. A stop hid the pause before it, and left the workers "working". The end of a pause was not listed, and the speed then included the pause. A page whose run had ended never aged. On a phone, warnings were cut off.

**Found by.** Independent testers of jobs and of the dashboard.

**Cause.** Each figure took the nearest value at hand: the event's placeholder, the history's last step, or all time since the previous step. The coordinator recorded the pause that follows when its own host's workers leave.

**Fix.** The view takes all figures from the event of the step shown, and has none for a skipped one. It counts skipped steps, keeps each metric's true range, and takes the speed from the time that was booked as training. A coordinator whose host is stopping records no pause.

**Cost.** None measured.

**Test.** `tests/observe/test_true_reports.py`
