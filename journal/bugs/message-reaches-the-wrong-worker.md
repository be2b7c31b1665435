# Two swapped TCP connections changed the trained weights, with no token and no warning

Severity: security. Status: fixed.

**How it showed.** A forwarder that changed no byte handed A's connection for B to C, and the reverse. All steps had wrong weights, the run exited 0,
and `verify` passed. Other runs hung.

**Cause.** All workers listen with one key, and no message named its receiver. So B added the slice of the all-reduce that was meant for C, and all
replicas got the same wrong total.

**Fix.** Every ping and piece names its receiver, and `Transport` drops any other. That covers the all-reduce, activations, shared buffers, state
transfer and Gloo's rendezvous, which all go through it. The misconnected worker is then evicted as cut off. Links to the coordinator and to relays
needed no change: a command goes back over the encrypted connection on which its receiver named itself. Gloo's own connections remain unprotected, as
SECURITY.md says.

**Test.** `tests/comm/test_connections.py::test_messages_for_another_worker_are_dropped`.

**Cost.** About 15 bytes in each header.

An independent audit then diverted a third of the connections to coordinators and relays, at random, to another one. Seven hosts with relays ended with the right bits, and so did
two runs that shared a token and an etcd. A diverted host merely stayed out. Two live copies of one run's directory with one token do have the same keys, and a diverted host followed the other
copy, with the same bits. Nothing in a copy says that it is one, so SECURITY.md asks for another token.
