# A resume misses an edit that changes few examples

Severity: wrong answer. Status: fixed.

**How it showed.** After an edit of the data set's code, of a file that `job()` reads, or of a file in an installed package, a resume ended with status 0 and bits that no uninterrupted run has.

**Found by.** An independent audit.

**Cause.** With pins, a start loaded earlier steps again for 1 s instead of up to 5 minutes. But pins did not cover code, installed packages, or objects of the standard library such as dates and XML trees.

**Fix.** Files under installed packages, `/usr` and `/etc` are pinned, and so are those that `job()` reads. `pins/loader` has a hash of the imported code, the arguments, and every small value that the data set holds.
If that hash is new, or loads use a socket, a process or a file without a pin, the start loads the steps again for up to 5 minutes. It gives up and warns once its pace shows that this will not be enough.
Only the latest hash counts. A list of accepted hashes would let the old code return after the new code had trained on an example on which they differ.

**Test.** `tests/data/test_start.py`, `tests/data/test_watch.py`.
