# With large examples, a worker takes more than `--memory`

Severity: broken promise. Status: fixed.

**How it showed.** With micro-batches of 256 MiB, a worker took 1,010 MiB under `--memory 900MiB`. A last stage took 1,053 MiB, where `plan` gave 316.

**Found by.** An independent tester of the workers' data path.

**Cause.** A load holds the examples, the collated batch and its copy at once. The plan counted only what the backward pass keeps, and the last stage keeps no input.

**Fix.** The preflight adds up the tensors and arrays of those three for the first and the last layer, and the plan counts them with the margin of activations.
With micro-batches of 96 MiB, one worker takes 565 MiB. Its plan was 477, and is 674.
Temporaries within the data set's own code are not counted, and nor are later batches that outgrow the margin.

**Test.** The "large batches" of `tests/worker/test_full_workers.py::test_training_keeps_to_the_plan`

**Cost.** Such a job needs about a fifth more `--memory` than it was seen to use.
