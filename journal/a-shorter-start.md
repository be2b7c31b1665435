# A shorter start

**Problem.** Step 1 of llama-12 ended after 20 s or more, and SmolLM2-135M needed over a minute. Every host that returns pays part of that.

## Where the time went

Seconds from the command, in one timeline of each on a very busy machine, at `fd492f3f`. Only the proportions count.

| phase | a Llama of llama-12's size, 4 workers | SmolLM2-135M, 3 workers | the same, resumed |
|---|---|---|---|
| importing PyTorch and transformers, and loading the job | 7.2 | 11.7 | 7.7 |
| the survey, beside the probes of all layers but the last | 2.1 | 17.6 | 9.1 |
| the last layer's probe, beside the plain loop and then the isolated layers | 5.6 | 17.6 | 9.1 |
| samples of the data, and the check of the data | 2.3 | 2.5 | 1.1 |
| the election, and building or loading the layers | 1.6 | 5.1 | 2.6 |
| the first step | 7.0, where the second took 4.4 | 50.7: **it was computed twice** | 21.2 |

**The resume made all checks again,** which [the shared verdict](shared-verdicts.md) should spare it. A verdict lists the paths that the job has looked at, and those included Unbroken's own
search for the job's texts. That lists the current folder, the job's folder and the `__pycache__` folders of its libraries. So one new log beside the job, or a library that another host had compiled differently, voided the verdict.

## What was changed

| change | gain by itself |
|---|---|
| Unbroken's own search is no part of a verdict. Every host repeats that search anyway. | Such a host only surveys the layers. For SmolLM2 the checks that it skips take about 25 s of processor time. |
| The isolated layers begin once the plain loop has all their inputs, beside its last backward pass, if there are cores and memory for both. | They began 2.0 s after the plain loop, in place of 3.1 (one timeline each). |
| The samples of the data and the test of the kernels run beside the layers' checks, on four cores or more. Their clock stops while they wait for a core, so they take as many samples as before. | The preflight ends 0.2 s after its last check, in place of 0.7 (the same timelines). |
| `CausalLM` reads transformers' code for patches once, and not in each process of the preflight. The size of a library is counted once, and not for each layer. | About 0.2 s in each of four processes that run in turn, and 0.4 s of SmolLM2's survey, by the profiles. |

No check was dropped, and each job gets the refusal that it got before. [where-the-time-goes.md](where-the-time-goes.md) has the result.

## What was not built

| option | why not |
|---|---|
| Training step 1 beside the checks, with the first commit waiting for their verdict | A run is registered with the hashes of all probes, and planned with their times. So only the plain loop could overlap, and it now ends about 1.5 s after the last probe. A refused job would also leave a registered run. One-core hosts gain nothing. |
| Sharing out the probes among the hosts of a start | At most 6 of the 51 s of a start on 497 hosts, once in a run. It needs claims in the store, and timeouts for them. |
| Passing pages on between a probe's large tensors, as workers do | A large buffer that a job leaves unset is zeros today, and would then differ between starts. |
| Not collecting the imports' garbage in the fork server (bcdc7679, taken back) | It saved 0.3 s, but added 5 MiB to every worker, and a test's job no longer fitted its `--memory`. |
| Importing the model's own module of transformers in the fork server | We guessed 0.4 s for each process. It takes 0.07. |

## What stood in the way: step 1 was computed twice

The first step expects gradients below 2^10. The loss is a sum over tokens, so those of SmolLM2 and of cluster-64's GPT reach 2^12, and the step is repeated with new scales.
The new scale is the largest gradient of any micro-batch, so it is known only after all passes. We found no way round that keeps the bits:

- Keeping the gradients that do not fit, to round them again, needs 113 MB for each micro-batch of SmolLM2, since its tied embedding is among them.
- The first attempt's sums cannot be shifted to the new scale, since each term was rounded by itself.
- A sum for each likely scale would double a worker's memory.

A first scale that follows the micro-batch's count of tokens would end it, but is a new revision of the arithmetic. The third option [has since been built](spare-sums.md), for the few parameters that need it.
