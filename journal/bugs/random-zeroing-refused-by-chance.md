# An `optimizer` that zeroes whole parameters at random was refused by chance

Severity: broken promise. Status: fixed.

**How it showed.** A job that prunes rows at random was refused: a bias's norm was 0.56 with only its layer, and "about 0.0 +- 0" with all.

**Found by.** An independent tester of this fix.

**Cause.** Two seeds decided what is random, and by how much. Both had zeroed that bias.

**Fix.** If only the effects on the parameters differ, 16 seeds are tried. A norm's margin is then at least twice the largest deviation among them, and another effect that varies for a parameter is not compared for it.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Such a job's preflight builds its parameters, cut to 8 million elements, 16 more times. An outcome so rare that no seed shows it can still cause a refusal.
