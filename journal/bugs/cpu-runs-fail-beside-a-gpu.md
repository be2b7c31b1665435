# A run on the CPU failed on a host with a GPU

Severity: crash or hang. Status: fixed.

**How it showed.** With a mock accelerator, every job failed in its first backward pass: "Unable to handle autograd's threading in combination with fork".
By PyTorch's source, so would every job on a host with a GPU and PyTorch's build for CUDA, which is the one that pip installs. We had no such host to confirm it on.

**Cause.** The first backward pass of a process, even on the CPU, starts a thread for each visible accelerator. PyTorch then refuses backward passes in all forks of that process.
The fork server ran one to warm up. A job may run one too as it loads, and the preflight forks after that. No other process of Unbroken's forks after a backward pass.

**Fix.** The job's processes get an empty `CUDA_VISIBLE_DEVICES`. The warm-up no longer runs a backward pass or an update, which imported nothing that it lacks now.

**Test.** `tests/agent/test_host_with_a_gpu.py`
