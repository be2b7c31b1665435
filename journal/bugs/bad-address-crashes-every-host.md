# A malformed `--advertise` crashed the other hosts, and an interface in `--bind` hung in silence

Severity: crash or hang. Status: fixed.

**How it showed.** A host with `--advertise "$(hostname -I)"`, which ends in a space, won an election. All other hosts raised `ZMQError` and exited 1. With `--bind lo`, a host could not reach its own coordinator, and said nothing.

**Cause.** Neither value was checked, and `--bind` was advertised as it was.

**Fix.** `agent/joining/addresses.py` refuses a malformed `--advertise`, and replaces an interface with its address. A starting host then connects to itself. If that fails, it may join a live run, with a warning, but never stands for election. An address that cannot be dialled counts as unreachable.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_newcomers.py::test_a_host_trains_with_an_interface_in_bind_and_exits_2_with_a_malformed_advertise` and `tests/agent/test_launch_search.py::test_a_host_that_cannot_reach_itself_may_join_a_launch_but_never_makes_or_leads_one`.

**Cost.** One connection at the start. A host that cannot resolve its own name, or that cannot reach itself and finds no coordinator, exits 2 after twelve deadlines.
