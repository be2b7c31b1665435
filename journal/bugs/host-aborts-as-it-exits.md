# A host aborted after its run had finished

Severity: crash or hang. Status: fixed.

**How it showed.** Once in the whole suite, `run` reported `finished`, and then died of "double free or corruption".

**Found by.** A run of the tests under load.

**Cause.** Inferred, since there was no core: OpenSSL frees its state at exit, while a daemon thread may still be in a request to etcd. A script whose threads use OpenSSL crashed at exit in 3 of 96 runs. One that only made requests to etcd did not, in 240.

**Fix.** A command that still has threads ends after Python's exit handlers, and before those of C.

**Cost.** None.

**Test.** `tests/test_exit.py`
