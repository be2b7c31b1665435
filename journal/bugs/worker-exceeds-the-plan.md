# With no fault, a worker used more memory than `plan` said, and than `--memory` allowed

Severity: broken promise. Status: fixed.

**How it showed.** 30 layers with AdamW took 2,064 MiB against a plan of 1,753. Under a real limit, the first update ran out of memory again and again. Looking
for relatives, we found 1,375 MiB against 1,281 for one table of 128 MiB, and 1,301 against 605 for layers that pass on 64 MiB.

**Cause.** State that was made between two temporaries pinned their holes in the heap, and an aligned tensor does not fit the hole of another of its size. The
plan also left out AdamW's two temporaries, and all copies of the tensors between layers: the frames, the copy to send, and the spot checks' recordings.

**Fix.** Building, loading and a parameter's first update allocate outside the heap (`Device.lasting_memory`). The plan counts the temporaries, and counts the
copies where its margins do not cover them. The three jobs now take 1,744 MiB of 1,763, 1,376 of 1,409, and 1,242 of 1,391.

An independent audit found two faults in that. The ten copies were also charged for tensors that no stage sends, so a job that took 554 MiB on one worker was
planned with 1,012, and refused with less. And the two gradients of a large activation within a layer were left out: a language model with 188 MiB of logits took
889 MiB against a plan of 713. Now only the ends of a chunk cost ten copies. The largest other activation costs two, or up to five if it is small enough for the heap.

**Test.** `tests/worker/test_full_workers.py::test_training_keeps_to_the_plan`, and
`tests/plan/test_plans.py::test_a_large_tensor_between_two_layers_is_charged_for_messages_only_if_it_is_sent`

**Cost.** A job with large tensors between light layers is planned with up to a quarter more than it was seen to use, and with up to a half more if
they pass between stages. The numbers of copies are measured, and are no proven bounds. One such job stayed within its plan with `--exchange torch` too.
