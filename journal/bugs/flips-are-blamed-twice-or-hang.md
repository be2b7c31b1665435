# One flipped bit hung `--checks all`, evicted a sound learner, or was reported twice

Severity: crash or hang. Status: fixed.

**Found by.** An independent tester, a model.

| how it showed | cause | fix |
|---|---|---|
| With `--checks all`, the run made no step after a flip. | The bit flipped after the worker had hashed its state. Every checker refused the sample, and the worker asked again for ever. | It hashes its state before each new try. |
| A sound learner was evicted as corrupt. | Its sender did not hash its state before the snapshot. | It does, as senders in a quiesce did. |
| A barred worker was evicted again when other workers died. | A worker reports its corruption until its next layout, and each quiesce took that for news. | Only a corruption that the record of blame lacks gets an event. |

**Cost.** One more hash of a sender's state for each learner.

**Test.** `tests/simulation/test_flips.py` and `tests/simulation/test_skipping.py::test_a_bit_that_flips_while_a_pass_is_being_confirmed_costs_one_eviction`.
