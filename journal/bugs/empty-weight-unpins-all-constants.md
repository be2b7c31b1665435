# `Parameter(torch.empty(...))` turned off the pins of all constant tensors

Severity: wrong answer. Status: fixed.

**How it showed.** A resume took an edited table of features, and finished with other bits.

**Found by.** An independent tester of ordinary jobs.

**Cause.** An unfilled tensor differs at each start, so any call of `empty` in the job's code dropped those pins.

**Fix.** A call within `Parameter(...)` no longer counts. After any other, a table is pinned only by [the file that Python has read it from](file-of-a-builder-is-not-pinned.md).

**Cost.** None.

**Test.** `tests/preflight/test_builders.py::test_a_constant_is_pinned_although_a_weight_is_made_with_empty`
