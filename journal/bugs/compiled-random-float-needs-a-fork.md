# A sound run with a compiled float from `random` is refused at a resume

Severity: broken promise. Status: open.

**How it showed.** A run of revision 3 with `compile=True` exits 2 when such a layer first runs. No release had that revision, and earlier ones [misread the float](compile-misreads-a-random-float.md).

**Found by.** An independent tester of [the guards for older runs](guards-refuse-sound-stored-runs.md).

**Cause.** That layer [is now eager](compiled-mask-times-a-random-float.md), which has other bits.

**Fix.** None yet. Left to try: compile it for such a run, in the preflight too.

**Cost.** The run goes on only in a fork.

**Test.** `tests/golden/test_revision_2.py::test_revision_3_may_go_on_with_a_compiled_random_float` is expected to fail.
