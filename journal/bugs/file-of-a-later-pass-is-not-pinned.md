# A file that only later passes read is not pinned

Severity: wrong answer. Status: open.

**Found by.** Reading what the fix for unpinned variables and files leaves out.

**Cause.** The files of a pass are found in the trials at the start. Data from a server has no file.

**Fix.** None yet. Left to try: pin such a file at its first use, as a data set's are, and compare an example's hash when it is read again.

**Test.** There is none yet.
