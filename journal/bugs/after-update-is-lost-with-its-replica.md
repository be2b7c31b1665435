# A call of `after_update` is lost if its replica dies

Severity: lost work. Status: fixed.

**How it showed.** The run went on without a restore, and one step's log or snapshot was missing.

**Found by.** Its author.

**Cause.** Only the first replica of a layer state made the call.

**Fix.** The others remember who applied the last update. If the first is missing from the next layout, or from a checkpoint without one, the next of them makes the call (`worker/update_reports.py`).
An emergency checkpoint has no coordinator to say who is missing, so there a replica counts as missing if it has not contributed by the time that the next has done its part.

**Test.** `tests/simulation/test_update_reports.py`

**Cost.** Nobody knows whether the dead replica had finished, so a step can now come twice without a restore.
