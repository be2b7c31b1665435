# A scheduler that went by the model's size got each layer's size

Severity: wrong answer. Status: fixed.

**How it showed.** The length of a decay came from the number of parameters in the groups. After a warm-up of 300 steps, or with little `--memory`, the job was accepted with wrong rates.

**Found by.** An independent tester of jobs.

**Cause.** The comparison with the whole model's scheduler left out layers whose groups had the same positions. The other one tries 256 steps, among the layers that fit into one process.

**Fix.** Those layers are compared too, on stand-ins of the real sizes: at 4,096 steps, and then at samples and at the counts that the code names.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Under a second of the preflight for a quick scheduler that runs the job's code.
