# Layers that `add_param_group` added late were never trained

Severity: wrong answer. Status: fixed.

**How it showed.** `optimizer` began with the head, and a hook added the backbone at step 100, or a scheduler at any step. The run exited 0 with the backbone untrained.

**Found by.** An independent tester of jobs.

**Cause.** A layer that begins in no group has no optimizer, and so no hook. The comparison with the whole model's optimizer ended after 53 updates, and had no scheduler.

**Fix.** A miniature of the whole model, with its scheduler, is taken to each count that the job's code names (`preflight/checks/other_layers.py`). The job is refused if such a layer then moves. If that trial saw no new group at all, the run also stops when an update adds a group with none of its own layer's parameters (`numerics/lone_updates.py`).

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Up to 3 s of the preflight, for a job with such a layer. [One form](rare-effect-across-layers.md) is left.
