# Under churn, a full worker exceeded `--memory`

Severity: broken promise. Status: fixed.

**How it showed.** A worker of 700 MiB that kept taking over its neighbours' layers peaked at 702 to 752 MiB.

**Found by.** An independent tester of the core.

**Cause.** A new layout with the same layers needed another kind of bucket for the gradient sums. The old one, of 56 MiB, had been put into a hole of the heap, where its pages stayed. The new one was mapped.
`mallinfo2` after each task showed it. Only dropped layers made the worker trim its heap.

**Fix.** Dropped buckets do too. The tester's script then peaked at 643 MiB.

**Cost.** The first step after such a change touches its pages anew.

**Test.** `tests/worker/test_trainer.py::test_the_memory_of_a_bucket_that_is_replaced_goes_back_to_the_system`.
