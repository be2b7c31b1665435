# A spot check overwrote the weights that a hook had saved

Severity: lost work. Status: fixed.

**How it showed.** A step hook saved each parameter under its name. At each checked step, one layer's files then held untrained weights, with exit 0.

**Found by.** An independent tester of this fix.

**Cause.** The check for [late coupling](late-coupling-accepted.md) called the job's hooks with a second, newly built layer under its real names, in the checker's own process.

**Fix.** That trial runs in a fork that can change no file, and has no socket or pipe.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A fork for each such check, with one thread and no compiler. The trial is left out if it fails there, as when a builder needs the network. A checker gives it up once one has slept for a second.
