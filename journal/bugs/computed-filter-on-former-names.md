# A filter on `CausalLM`'s former names picked nothing, with a warning at most

Severity: wrong answer. Status: fixed.

**How it showed.** A recipe for 0.3 spared `0.tokens.weight` from weight decay. Under [the model's own names](../own-names.md) it spared nothing. If it computed the name, nothing warned.

**Found by.** An independent reader of the journal, a model.

**Cause.** The warning searched the job's texts.

**Fix.** A new run makes the optimizer under both names. It is refused if the former names tell weights apart, and the present ones tell apart nothing more.
The last norm keeps its present name in that trial, since a recipe for many models may look for "norm" in GPT-2. A stored run keeps its groups.

**Cost.** Two more calls of `optimizer`, on stand-ins.

**Test.** `tests/integrations/test_names.py::test_a_filter_that_works_only_on_the_former_names_is_refused_although_it_is_computed`.
