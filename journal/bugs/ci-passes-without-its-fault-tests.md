# CI passed although its fault tests were skipped

Severity: broken promise. Status: fixed.

**How it showed.** Without root or iproute2, the real tests of partitions, full disks, late mounts and faulty machines were skipped. So was the test of recorded bits under any other build of the kernels.

**Found by.** An independent reader of the tests.

**Cause.** A skip never failed the suite, and `make test` did not install iproute2.

**Fix.** As root, `make test` installs iproute2, and any skip fails unless the test needs a browser, systemd or a model hub.

**Cost.** None.

**Test.** `tests/test_skips.py`
