# In a cut, a larger side that trains but cannot save keeps the leadership

Severity: broken promise. Status: open.

**Found by.** Reading what the fix for halted sides leaves out.

**Cause.** A claim says only whether its side is halted: see [which side leads](../which-side-leads.md).

**Fix.** None yet.

**Test.** There is none yet.
