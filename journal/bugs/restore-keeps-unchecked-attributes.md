# A restore kept the later values of `unchecked` attributes

Severity: wrong answer. Status: fixed.

**Found by.** An independent tester, by reading.

**Cause.** To save time, a restore, an undo and a returning worker loaded the state into the layers that were already built. A flag that a later step had set, and that the job had named in `unchecked`, then stayed set.
Three places each had their own test for when to build anew, and all knew only of the job's own optimizers.

**Fix.** One rule, `Replica.may_be_overwritten`, which also knows of `unchecked`. The same reading found that a head start ignored a newcomer's `--checks all`, so that the others went on sampling. It now takes that from the forecast.

**Cost.** A job with `unchecked` builds its layers again in those cases.

**Test.** `tests/worker/test_trainer.py::test_a_step_back_builds_layers_with_unchecked_attributes_anew` and `test_a_head_start_takes_on_the_checks_of_its_layout`.
