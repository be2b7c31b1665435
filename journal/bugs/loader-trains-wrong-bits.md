# Loading ahead trained wrong bits, hung workers and leaked processes

Severity: wrong answer. Status: fixed.

**How it showed.** Jobs with loads of over 2 ms trained other bits than their reference. One exited 0 and passed `verify`. Their `collate` emptied a cache of the loss, set an attribute of the first layer,
left a value in `os.environ`, or hashed text after the job had set `PYTHONHASHSEED`. Jobs with a pool of processes, or a data set that is slow to open, lost one worker after another.

**Found by.** An independent tester of the workers' data path.

**Cause.** Each worker started a loader by itself: a new interpreter that ran the job's data set and `collate`. It guessed from its own variables whether that made a difference.
It also lacked a worker's environment, handling of signals, allowance for first calls and clean-up of forks.

**Fix.** The loader is deleted, and a worker loads each batch right before its pass. [prefetch.md](../prefetch.md#the-loader-was-deleted) has the other options.

**Test.** `tests/worker/test_slow_loads.py`. All of its habits but "global" fail with the loader.

**Cost.** Loads no longer overlap the passes. A step of 253 ms with 48 ms of loads now takes 302 ms.
