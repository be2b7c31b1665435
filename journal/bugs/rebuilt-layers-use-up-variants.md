# A compiled layer that keeps coming to a worker uses up the compiler's variants, and stops a sound run

Severity: broken promise. Status: open.

**How it showed.** An independent audit built, called and dropped one compiled layer with `weight_norm` again and again, as a worker does when layouts change.
The 257th call reached the limit that [stops a worker](compiler-limit-changes-the-bits.md), and with the limit of revision 1 the ninth did. Before that fix the layer went on in eager mode.

**Cause.** `parametrize` makes a new class for each module, as does a builder that defines a class. Each build of such a layer is compiled anew, and `torch.compile` goes on
counting the variants of layers that are gone. Layers with ordinary classes, lambdas or hooks share one variant.

**Fix.** None yet. Resetting the compiler would also forget which sizes it has made dynamic, and so could change the bits. A resume starts the count again.
To avoid the stop, raise `recompile_limit` and `accumulated_recompile_limit` of `torch._dynamo.config` in the job's file, as the message says.

**Test.** `tests/preflight/test_recompute.py::test_a_compiled_layer_may_come_to_a_worker_any_number_of_times`, which is expected to fail.

**Cost.** None.
