# A resume was refused for changes that the manual allows

Severity: broken promise. Status: fixed.

**How it showed.** These exited 2: other rates or sizes of batch for steps to come, an added metric, a reformatted file of settings, fewer `steps` with a growing batch, and a touched source of a parallel `map` of `datasets`.

**Found by.** Independent testers of jobs and of the operator's tools.

**Cause.** Rates and sizes were compared for all of `steps`. The pins had the whole loss, and a file's white space. Recorded steps beyond the new `steps` were loaded with a guessed size. The pattern of a cache's fingerprint lacked the shard's number.

**Fix.** Rates and sizes count up to the last recorded step, if the history's running hash shows that all rates so far are the same. Only the host that makes a launch may bring new ones, so that all hosts agree.
The pins leave out the metrics and the formatting. A run of 0.3.0 is compared by its stricter pins once, and then pinned anew. A step beyond `steps` counts as not compared.

**Test.** `tests/checkpoint/test_allowed_changes.py`, `tests/preflight/test_texts.py` and `tests/data/test_neighbours.py`

**Cost.** None.
