# A pinned file may be deleted if the data set can do without it

Severity: wrong answer. Status: fixed.

**How it showed.** A data set took an image without a file of labels for background. One such file was deleted in a live run, which ended with status 0 and other bits.

**Found by.** An independent audit.

**Cause.** A file that was gone was taken for a temporary one.

**Fix.** A missing file has a pin of its own, and so has the listing of a folder. A file that a load reaches by resolving a link keeps the link's name.
Python has no audit event for `exists` or `resolve`, so `os.stat` and `os.readlink` are wrapped during a load.

**Test.** `tests/data/test_watch.py`.
