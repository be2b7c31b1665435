# With logins to etcd, a failover could take minutes, or never end

Severity: crash or hang. Status: fixed.

**How it showed.** After etcd had come back empty, no host could use it any more. And with 39 hosts and a busy etcd, a failover took over a minute.

**Found by.** An independent tester of the stores.

**Cause.** An emptied etcd never answers a request with a login from before, and the client kept that login. A login also got only 1 s, and each try and each candidate sent another, whose password etcd then checked in vain.

**Fix.** After a timeout, a request without a login shows whether etcd is well. If so, the client logs in again. One login is under way at a time and gets 20 s, and a host gives its logins to its candidates.

**Cost.** A request to a silent member takes a quarter longer to fail.

**Test.** `tests/comm/test_etcd_logins.py`
