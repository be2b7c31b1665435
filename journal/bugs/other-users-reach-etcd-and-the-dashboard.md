# Another user of the machine could hang a run through its etcd, and read its dashboard

Severity: security. Status: fixed.

**How it showed.** One `etcdctl member add` took away the quorum for good. `/metrics` gave anyone the loss.

**Found by.** An independent tester of the network and of deploy/.

**Cause.** Loopback keeps out other machines, but not other users. The etcd of deploy/slurm.sh was open to the whole network.

**Fix.** Both etcds demand a TLS certificate whose key follows from the token, and their peer socket is a file in a private folder. The automatic dashboard's URL has a secret path.
A login was not chosen: etcd is open until it has been set up, again after each restart, and checks each password slowly.

**Cost.** A TLS handshake for each connection to such an etcd. `status` can ask it only if `UNBROKEN_TOKEN` is set, and otherwise judges by the coordinator's port.

**Test.** `tests/test_security.py::test_by_default_neither_etcd_nor_the_dashboard_serves_a_stranger`
