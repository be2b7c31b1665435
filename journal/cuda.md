# Training on GPUs, built without one

**Problem.** Most users train on GPUs, and we could seldom get one. [The first probes](cuda-probes.md) showed which bits repeat there, and what exactness costs.

**Result.** `--device cuda` passes its tests on a stand-in. [The manual](../docs/gpus.md#what-has-been-tested) says what has run on a real GPU.

## What a second prototype measured

It was a patch of about 900 lines against bbf2f81a, debugged on the stand-in alone, and it had the reference's bits in its first run on an H200 (PyTorch 2.11, Triton 3.6).
That held for both examples through a kill, a rejoin, a freeze and a resume, and for `benchmarks/jobs/large_llama.py` on one worker and on four. Each ran once. **These are not the product's figures.**

| large_llama.py, 65,536 tokens a step | step, s |
|---|---|
| the fastest plain loop: compiled, with bf16 copies of the weights | 0.76 |
| a plain eager loop under autocast | 0.94 |
| `reference` | 1.06 |
| one worker | 5.07 |
| two stages of two replicas on the one GPU | 5.64 |

Of one worker's step, 3.5 s went into copying the state to the disk before each update. No stand-in could have shown that by time, so a test now counts the bytes that a step copies to the host.
The integer sums took 43 ms of the GPU, the hashes 24, the check of the totals 5 and AdamW 8. The first checkpoint, of 12.4 GB, stalled for 6.4 s, of which 4.9 s went into pinning memory.
That prototype lent tensors between the processes of a host by CUDA IPC. The product does not yet, so its spot checks and all-reduces go through the host, which the first probes measured at about 5 s a step each.

## The stand-in

| | `FakeTensorMode` | a subclass that claims `cuda` | a back end in Python | a back end in C++ |
|---|---|---|---|---|
| trains, with values | no | no: aborts | yes | yes |
| plain tensors with storage, which Unbroken needs | no | no | no | yes |
| catches an address that the host reads, a copy that is read too early, a fork after first use | no | no | no | yes |

So `tests/standin/` is a PrivateUse1 back end in C++, with a small `libcuda.so.1`. It reaches the product through one variable that names a subclass of `CudaDevice`, and replaces only Triton.
It cannot show speeds, races between streams, or whether CUDA's and the compiler's kernels repeat their bits.

## Decisions

| question | choice | what lost, and why |
|---|---|---|
| Which hash? | xxHash is serial, so state gets a sum of mixed words, in Triton and in C. A prefix tells readers which function made a hash. `tensor_digest` stays xxHash everywhere, and only `Device.hash_tensors` differs. | The prototype switched `tensor_digest` by the run's device. Every caller that hashes data then had to opt out, and one that reads a checkpoint was missed. |
| How does a pass avoid waiting? | It takes results as a `Later`. The loss's whole result is copied to pinned memory, and gets the CPU's checks when it is read. | A second set of checks for tensors on a device. |
| How does a worker get its GPU? | It rotates `CUDA_VISIBLE_DEVICES` after the fork, so its own is `cuda:0`. | `set_device` holds for one thread, so every other thread would make a context on the first GPU. |
| How are the GPUs counted? | A short-lived process asks the driver. | NVML ignores `CUDA_VISIBLE_DEVICES`, so we would have to repeat the driver's rules for UUIDs and MIG. |
| How is a hung kernel noticed? | The network thread asks whether the GPU has reached its next mark. There is one at each call of a layer. | The timer of stalls: CUDA's waits spin, and so look like work. A timeout on each wait: that may cover a whole pass. |
| Whose fault is an error? | The device's, if it is a lack of memory, or if the context fails afterwards too. The worker then exits. | Matching messages. cuBLAS and Triton report a spoilt context as a plain `RuntimeError`. |
| Which thread runs backward passes? | The training thread. | Autograd's own hides a compilation from the call timer, and begins without a context, of which cuBLAS warned. |
| May GPUs differ? | No: the name is part of the run's arithmetic. | Probes alone. The libraries choose kernels by the number of multiprocessors, for shapes that no probe tries. |
| A checkpoint | The GPU copies each shard, as its file, into pinned slabs on a second stream. | Pinned copies of the tensors: each is rounded up to a power of two, and is copied again into its file. |
| NCCL | Left out. | It refuses two ranks on one GPU, so we could not test it. In the one trial, a survivor was still stuck in `abort` after 25 s. |

With Triton installed, PyTorch's compiler imports it in every process, which took a fork server from 319 to 378 MiB. A run on CPUs now keeps it out.

The CPU's step did not change beyond the noise. For a tiny GPT on two stages, where the work between passes weighs most, three alternating runs took 131, 129 and 133 ms before, and 134, 136 and 132 ms after, with the same bits.

## Other trials without a GPU

- With PyTorch 2.11's build for CUDA and a stub of the driver, only forks of the preflight, workers and checkers asked for the driver. The tests in one process, the Llama's chaos and the compiled job passed on the stand-in with that build.
- The kernels also compile, and pass in the interpreter, with Triton 3.7.1 and 3.9.0.
- Of 55 jobs of the fuzzer, 41 ended on the stand-in as on the CPU. Eight make tensors on the CPU in a pass, and six need what the stand-in lacks: sparse tensors and fused GRU cells.
  So sparse gradients, and transformers' mixtures of experts, are untested on any accelerator.

## What is left

In order of the time that they cost: loans of tensors within a host, for spot checks, the all-reduce and activations; spot checks that go out during the step;
the first checkpoint's pinning; the wait in transformers' masks; split backward passes.
Pinning in the background was not built, since it may hold a lock of the driver for which another thread waits with the GIL. That needs a measurement.
