# With no fault, a worker used more memory than `plan` said, and than `--memory` allowed

Severity: broken promise. Status: fixed.

**How it showed.** 30 layers with AdamW took 2,064 MiB against a plan of 1,753. Under a real limit, the first update ran out of memory again and again. Looking
for relatives, we found 1,375 MiB against 1,281 for one table of 128 MiB, and 1,301 against 605 for layers that pass on 64 MiB.

**Cause.** State that was made between two temporaries pinned their holes in the heap, and an aligned tensor does not fit the hole of another of its size. The
plan also left out AdamW's two temporaries, and all copies of the tensors between layers: the frames, the copy to send, and the spot checks' recordings.

**Fix.** Building, loading and a parameter's first update allocate outside the heap (`Device.lasting_memory`). The plan counts the temporaries, and counts the
copies where its margins do not cover them. The three jobs now take 1,744 MiB of 1,763, 1,376 of 1,409, and 1,242 of 1,391.

**Test.** `tests/worker/test_full_workers.py::test_training_keeps_to_the_plan`

**Cost.** A job with large tensors between light layers is planned with up to a fifth more than it was seen to use. The number of those copies is measured, with
`--exchange zeromq`, and is no proven bound.
