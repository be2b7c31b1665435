# An update that swapped a function or hooked a parameter resumed with other bits

Severity: wrong answer. Status: fixed.

**How it showed.** At update 130 an optimizer set `self.rule` or `group["rule"]` to another function, or registered a hook with a mask. A resume soon after was back in the first phase, in silence.

**Found by.** An independent tester of jobs.

**Cause.** No checkpoint holds a function. The trials at late counts resumed only before each count, and their gradients passed no hook.

**Fix.** They also resume after each count, and compare what new hooks do to a gradient. Only effects count, so a function that logs may be swapped.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** One more short process for each kind of layer with such an optimizer. [One form](function-swapped-by-a-gradient.md) is left.
