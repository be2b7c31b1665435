# A restart within a minute replaced a hook's newest snapshot with a miniature

Severity: lost work. Status: fixed.

**How it showed.** A hook renamed `latest` to `previous`, and saved anew. After a quick resume the real `latest` was gone.

**Found by.** An independent tester of [the fix](spared-files-break-hooks.md).

**Cause.** A renamed file counted as the trial's own draft for 60 s after it was written.

**Fix.** That is now 2 s. A file that a live run has written in those seconds [can still be lost](trials-delete-a-hook-s-files.md).

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** If a file server's clock is off, trials can leave temporary files behind.
