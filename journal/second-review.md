# A review of the matrix product, the cheaper passes and the new surfaces

The reviewer had written none of it. No wrong bit, lost save or hang was found.

| found | how | the fix |
|---|---|---|
| Whoever could write to the store could make `replay` run their code. | They put a path in `run.json` and drop its `rates`. The next host to start writes the record again, path and all, and it is then ours. The owner was also checked only after the record had been read. | A host writes its own path. `replay` checks the very file that it reads. |
| Our product crashed a thread with a stack of 256 KiB or less. MKL gets by with 128. | Its panels were on the stack. | Each thread has them elsewhere. Three shapes at both widths took as long as before, within 2% or a microsecond. |
| Every backward pass used a private function of PyTorch, though later versions are admitted. | By reading. | Any version but 2.13 takes the public way, which gives the same bits. |

## What held

- **The product in C.** 4,000 random cases at both widths had the bits of a scalar loop, with unmapped pages on either
  side, and again under AddressSanitizer and UBSan. They had every transposition, gaps, alpha and beta, NaN under a beta
  of 0, infinities, denormals and offsets beyond 2³¹. Against float64, the worst error was 2.5e-7 of the terms' magnitudes.
- **Through PyTorch.** 19 operations with their gradients, batched ones among them, were within 2e-6 of float64. It works
  after a fork. `run`, `reference` and `replay` agreed with `--threads 2` and `--arithmetic portable`, whatever
  `UNBROKEN_PRODUCTS` said, and a replay with the other product was refused.
- **Packages.** A wheel builds from the sdist with a compiler and without. An editable one builds without.
- **Three runs of `chaos`** with our product, one for each exchange, of 600 steps and 301 evaluations each. The job had
  hooks, in-place and frozen layers, both kinds of checkpoint, two ties and letters large enough to be used where they
  arrive. Through 80 freezes and cuts of 0.4 to 6 s and 8 faults of a harsh storm, all matched the reference.
- **Calibration** got 3,000 random sets of times, with zeros and gaps. It raised nothing, and its times stayed finite.

Only read, and not attacked: saves that go round a host, fewer writers in a crowd, the fall-back from Gloo, the dashboard's
server, and squeezed messages, which are unpacked only from a token's holder and to 64 MiB at most. None of it ran on AMD.
