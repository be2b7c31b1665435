# `replay` compared only the weights with workers of an earlier schedule

Severity: wrong answer. Status: fixed.

**How it showed.** After a resume with another `lr_scheduler`, a worker's wrong moment or buffer in an earlier step passed as recorded, unless a later step that was replayed too showed it in the weights.

**Found by.** An independent reader.

**Cause.** The hash of a layer's state covers its scheduler, so no other scheduler can give it.

**Fix.** With a scheduler, each worker also logs a hash of the weights, the buffers and the moments. An optimizer's tensors may have other names under another scheduler, so they count by their shapes.
Scalars such as Adam's count are left out. Steps that an earlier version logged have only their weights, as before.

**Cost.** One hash of a few hashes for each layer and step, and 40 bytes of evidence.

**Test.** `test_replay_compares_the_moments_of_a_worker_with_an_earlier_schedule` and `test_a_resume_may_choose_its_decay` in `tests/checkpoint/test_futures.py`
