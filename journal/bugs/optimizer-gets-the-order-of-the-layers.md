# A recipe by position gave its rates to other weights

Severity: wrong answer. Status: fixed.

**How it showed.** A module defined its head before its blocks, and `optimizer` gave each parameter a rate by its depth. The run exited 0 with other losses than the plain loop.

**Found by.** An independent tester.

**Cause.** The list was in the order of the layers, and within a layer in that of the calls.

**Fix.** It has the order of the uncut model's `named_parameters`, for `model` and for `CausalLM`. That is revision 6 of the arithmetic. A stored run keeps its order and its bits, and a fork of it gets the new order.

**Cost.** None in a step. A host that meets a stored run only after its preflight repeats that.

**Test.** `tests/forks/test_parameter_order.py`
