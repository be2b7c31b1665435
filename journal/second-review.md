# A review of the GEMM kernel, the cheaper passes and `replay`

[Our GEMM kernel in C](gemm.md), [the cheaper backward passes](cheaper-passes.md) and the `replay` command were new code, in which a mistake could give a wrong bit or a security hole.
A reviewer who had written none of it read the code, and attacked it with random inputs, sanitizers and injected faults. The review found three bugs, all now fixed. The worst let anyone who
could write to the store make `replay` run their code. No wrong bit, lost checkpoint or hang was found, including in 4,000 random GEMMs.

| found | how | the fix |
|---|---|---|
| Whoever could write to the store could make `replay` run their code. | The attacker puts a job file's path in `run.json` and removes its `rates`. The next host to start writes the file again, with that path, and the file then has the run's owner. The owner was also checked only after the file had been read. | A host writes its own path. `replay` checks the owner of the very file that it reads. |
| Our GEMM crashed a thread with a stack of 256 KiB or less. MKL gets by with 128. | Its packed panels were on the stack. | Each thread keeps them off the stack. Three shapes at both vector widths took as long as before, within 2% or a microsecond. |
| Every backward pass used a private function of PyTorch, though later versions of PyTorch are allowed. | By reading. | Any version but 2.13 takes the public path, which gives the same bits. |

## What held

- **The GEMM in C.** 4,000 random cases at both vector widths had the bits of a scalar loop, with unmapped pages on either
  side, and again under AddressSanitizer and UBSan. They had every transposition, gaps, alpha and beta, NaN under a beta
  of 0, infinities, denormals and offsets beyond 2³¹. Against float64, the worst error was 2.5e-7 of the terms' magnitudes.
- **Through PyTorch.** 19 operations with their gradients, batched ones among them, were within 2e-6 of float64. It works
  after a fork. `run`, `reference` and `replay` agreed with `--threads 2` and `--arithmetic portable`, whatever
  `UNBROKEN_PRODUCTS` said, and a replay with the other GEMM was refused.
- **Packages.** A wheel builds from the sdist with a compiler and without. An editable wheel builds without.
- **Three runs of `chaos`** with our GEMM, one for each value of `--exchange`, of 600 steps and 301 evaluations each. The job had
  hooks, in-place and frozen layers, both kinds of activation checkpointing, two tied weights, and messages large enough to be used without a copy.
  Through 80 freezes and cuts of 0.4 to 6 s and 8 faults of a harsh storm, all three matched the reference.
- **The calibration of layer times** got 3,000 random sets of times, with zeros and gaps. It raised nothing, and its times stayed finite.

These were only read, and not attacked: checkpoints that are written without one host, fewer checkpoint writers in a large run, the fall-back from Gloo, the dashboard's
server, and compressed messages, which are unpacked only from a holder of the token and to 64 MiB at most. None of the review ran on AMD.
