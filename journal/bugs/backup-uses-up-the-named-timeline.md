# --forget-run uses up the timeline that --timeline names

Severity: broken promise. Status: not a bug.

**How it showed.** A backup was resumed with `--forget-run NAME --from-save 0 --timeline 1`. The host exited 2, and advised `--timeline 2`. Nothing was lost.

**Found by.** An independent tester of the fix that gives a backup a timeline.

**Cause.** Putting a backup back is a going back too, and so has a number.

**Fix.** None. The refusal is true, and names the flag that works.

**Test.** None.

**Cost.** One more start.
