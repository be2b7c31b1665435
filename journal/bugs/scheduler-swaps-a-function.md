# A scheduler that swapped the optimizer's function or hooked a parameter resumed with other bits

Severity: wrong answer. Status: fixed.

**How it showed.** At step 9 a scheduler set `optimizer.rule` to another function, or registered a hook with a mask. A resume soon after was back in the first phase, in silence.

**Found by.** An independent tester of this fix.

**Cause.** The trials for [such changes](update-swaps-a-function.md) had no scheduler.

**Fix.** A scheduler class of the job's is taken to the counts that its code names. The job is refused if a hook, or a function in the optimizer or its groups, has then changed, and a resume has other bits.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** One more short process for each kind of scheduled optimizer. [One form](function-swapped-by-a-gradient.md) is left.
