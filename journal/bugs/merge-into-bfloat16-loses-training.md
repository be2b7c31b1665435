# A job in bfloat16 loses part of its source's adapter

Severity: wrong answer. Status: fixed.

**How it showed.** LoRA at a rate of 1e-5 took the loss from 4.3215 to 4.3055. A job in bfloat16 on that export began at 4.3090.

**Found by.** An independent tester of jobs and exports.

**Cause.** The merge rounds to the nearest bfloat16, as `merge_and_unload` does. For a small change, that is the old weight.

**What was tried.** A merge in float32, rounded at random by a fixed seed, keeps each change on average. That job began at 4.2990, beside the 4.2988 of
a run in float32, and so further from `from_pretrained` than before. It seems that peft's own pass in bfloat16 rounds part of the adapter's output away, which no merged weight can imitate.

**Fix.** Such a merge is refused, unless the job asks for it with `round_adapter=True` ([whole-sources.md](../whole-sources.md)).

**Test.** `tests/integrations/test_exports.py::test_a_small_adapter_is_not_merged_into_bfloat16`.
