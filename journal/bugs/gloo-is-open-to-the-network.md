# With `--exchange torch`, whoever reached Gloo's port could pose as a member

Severity: security. Status: fixed, unless the user asks for it by name.

**Found by.** It was a known gap, about which the run only warned.

**Cause.** Gloo has no authentication, and listened on the worker's advertised address.

**Fix.** A layout uses Gloo only if all its workers have loopback addresses, and otherwise the default exchange, which gives the same bits. `--exchange torch-insecure` opens Gloo to a network that the user trusts.
A refusal would have stopped commands that work today. A tunnel would have sent Gloo's bytes through the links that it is meant to be compared with. Other users of one machine can still reach its loopback ports.

**Cost.** None measured: Gloo was no faster.

**Test.** `tests/worker/test_trainer.py::test_gloo_is_opened_to_other_machines_only_on_purpose`. The tests that cut Gloo's links between hosts now give `torch-insecure`, so that they still use it.
