# A `model` began with other values or modes than its builder gave it

Severity: wrong answer. Status: fixed.

**How it showed.** Each run exited 0.

- A matrix that was computed with `conj()` had other values, and a batch norm that the builder had calibrated kept the statistics 0 and 1.
- A causal mask from `lru_cache` was all zeros in the second build of a process, so the model saw the future.
- A frozen backbone that the builder had put in eval mode trained with dropout, if the root was in eval mode too, as after `from_pretrained`.
- `get_peft_model(from_pretrained(...))` trained with all dropout off, since only its wrapper was in training mode.
- Loudly: a subclass of `nn.Parameter` crashed the builder, and so did a write from one of its threads. A builder's own default type was lost.

**Found by.** Independent testers, models.

**Cause.** The tape deferred every operation, trusted each schema, and described a tensor by its strides alone. It then overwrote each of the module's tensors
with a stand-in, whoever else held the object. The modes were kept only under a root in training mode. No check compared any of this with a real build.

**Fix.** The tape defers only [listed operations](../untouched-module.md#the-tape), on plain tensors. Every tensor but a parameter gets a new object.
The modes that the job's own code sets stay, and what only `from_pretrained` has left in eval mode trains. [The comparison](../untouched-module.md) checks values and modes before step 1.

**Cost.** An operation that is not listed runs in every build. A stored run keeps its modes. One with other initial values exits 2, and names the fork.

**Still so.** The tape cannot see a thread that was running before the builder was called. If that writes a large weight, the preflight says that the model crashed its process.

**Test.** `tests/cutting/test_builders.py`.
