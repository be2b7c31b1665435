# A skipped step was decided by a guess, and needed a new layout

Severity: wrong answer. Status: fixed.

**How it showed.** With `on_nonfinite="skip"`, one faulty machine's NaN dropped a good step if an earlier layer masked with `-inf`, and the run exited 0.
With no fault at all, the first NaN ended a run on a large and a small host, or on two hosts with `--schedule two-way`. With `--checks all` on two machines it paused the run for good.

**Found by.** An independent tester, a model.

**Cause.** The run guessed where the NaN began, and laid the workers out so that another machine computed that layer. The guess took a mask for the cause, and such a layout may not exist.

**Fix.** The step is computed again in the same layout, and other machines' checkers repeat every pass of one micro-batch whose loss or gradient is not finite. Only then is it skipped.
If one machine has computed the whole step, another is called in first. This deleted `_with_a_second_opinion`, `_without_machine`, `_layer_of` and `_may_skip`.
The guess remains only to choose which host a retry does without, and it now passes over outputs that were infinite in a finite step too.

We first meant to drop the guess altogether. But a NaN that comes only once leaves no pass to repeat, and the run would then end where it used to bar the machine.

An independent tester found two hangs in the first form. A frozen agent never answered a peer's check, and its worker was not evicted, since it did not wait itself. It now counts as stalled, also with `--checks all`.
And checkers that could no longer load the job were asked for ever. After three rounds, [other machines' workers are asked](skip-without-working-checkers.md).

**Cost.** A skipped step is computed twice, as before, plus one micro-batch. It no longer costs two layouts. On one host it used to be computed once.
If only one machine can hold any stage, its word counts, as it does for every other result of that run. With two machines, one that keeps giving a NaN ends the run in doubt, since it takes a third to say which is wrong.

**Test.** `tests/simulation/test_skipping.py`. It replaces three tests of `test_going_back.py`, which demanded that a second machine's *worker* computed the NaN.
