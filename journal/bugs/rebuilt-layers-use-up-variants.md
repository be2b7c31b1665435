# A compiled layer that kept coming to a worker used up the compiler's variants, and stopped a sound run

Severity: broken promise. Status: fixed.

**How it showed.** An independent audit built, called and dropped one compiled layer with `weight_norm` again and again, as a worker does when layouts change.
The 257th call reached the limit that [stops a worker](compiler-limit-changes-the-bits.md), and with the limit of revision 1 the ninth did. A run of revision 1 also stopped at 8 variants although eager mode had given it the same bits.

**Cause.** `parametrize` makes a new class for each module, as does a builder that defines a class. Each build of such a layer is compiled anew, and `torch.compile` goes on
counting the variants of layers that are gone.

**Fix.** A worker stops only if it has made that many variants of one function since it last built a layer. Otherwise it compiles on. The compiler is not reset, so it remembers which sizes are dynamic.

For a run of revision 1, the preflight also runs each compiled kind of layer and its update in eager mode. If the bits are the same, falling back did the run no harm, and it gets the limit of 256.
If they differ, its bits depended on the layout from the ninth variant on. It stops there with the reason, as before, and goes on if the job raises the limit.

**Test.** In `tests/preflight/test_recompute.py`: `test_a_compiled_layer_may_come_to_a_worker_any_number_of_times`.

**Cost.** Two more builds and four passes for each kind of layer in the preflight of a compiled job of revision 1. The variants of layers that are gone stay in memory.
