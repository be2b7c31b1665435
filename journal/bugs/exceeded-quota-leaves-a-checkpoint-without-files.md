# A quota that stays exceeded leaves a listed checkpoint without its files

Severity: broken promise. Status: open.

**Found by.** An independent tester of the fixes.

**Cause.** A store over its quota refuses even the ledger's entry, so the files must go first. Before, such a run never saved again, which was worse.

**Fix.** Only for a full disk so far.

**Test.** There is none yet.
