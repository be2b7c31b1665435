# On etcd's machine, `join` listened on whichever interface came first

Severity: security. Status: fixed.

**How it showed.** It listened on an outside network, and the other host could not reach it.

**Found by.** An independent tester of the network and of deploy/.

**Cause.** Debian resolves a machine's own name to loopback, so the route to etcd named no network, and the host guessed.

**Fix.** With several networks, the host takes the address at which other hosts have connected to etcd.

**Cost.** Such a host waits for another to start, or needs `--bind`.

**Test.** `tests/agent/test_addresses.py`
