# With --exchange torch, a worker's port stayed open for a moment after its link was in use

Severity: broken promise. Status: fixed.

**How it showed.** `test_the_port_is_deaf_unless_a_link_is_forming` could connect to the port, once, on a busy machine.

**Cause.** The link was marked as in use first, and the port sealed afterwards.

**Fix.** The other order.

**Test.** `tests/comm/test_p2p.py::test_the_port_is_sealed_before_a_link_is_in_use`

**Cost.** None.
