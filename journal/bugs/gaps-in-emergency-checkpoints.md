# A stop without a coordinator can fail for one wrong replica, and is reported wrongly

Severity: lost work. Status: open.

**How it showed.** `status` said "dead" after a stop that had saved. With a frozen last holder, a stop warned that it could not save, and saved 10 s later.

**Found by.** An independent tester of the fixes, and reading the code for the first case.

**Cause.** All contributions must agree. Nobody writes the status or the `saved` event of such a stop. And the coordinator does not wait for a frozen holder that its host spares.

**Fix.** None yet. Left to try: take the majority by the coordinator's rule, and derive the reports from the ledger.

**Test.** There is none yet.
