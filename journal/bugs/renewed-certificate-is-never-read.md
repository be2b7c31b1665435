# A host never reads a renewed certificate for etcd

Severity: hang. Status: fixed.

**How it showed.** A client whose certificate etcd turned down stayed locked out after the files were replaced. Once the hosts' certificates had expired, no coordinator could be elected.

**Found by.** An independent tester of the stores, by reading the code.

**Cause.** The files were read once, at the start.

**Fix.** They are read again after each connection that is turned down.

**Test.** `tests/comm/test_etcd_tls.py::test_a_renewed_certificate_is_used_without_a_restart`.

**Cost.** The first request after the expiry still fails.
