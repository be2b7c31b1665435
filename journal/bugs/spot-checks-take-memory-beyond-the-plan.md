# Spot checks take memory that no plan counts

Severity: crash or hang. Status: open.

**How it showed.** At `--memory 750MiB`, with blocks of 35 MB, a worker's checking process reached 935 MiB. One check took 18 times its layer's weights. If a host's real limit is near its workers' `--memory`, the kernel can kill one of its processes.

**Found by.** Our own measurements, before `d14d9341`.

**Cause.** plan/costs.py counts only the worker. Its checker loads the job again, and builds layers of its own. `_host_can_check` (worker/spot_checks.py) skips a check unless five times the sample is free, which is too little, and samples of up to 64 MiB are not asked about.
By reading, `available_memory` (device/cpu/device.py) sees only the root cgroup of version 2. Under Slurm or systemd it may then take the node's memory for the job's.

**Fix.** In part. The second cause was real: our own machine has a nested cgroup of version 1. `available_memory` now reads the process's own cgroup and all above it, in both versions (device/cgroups.py).
A check of a linear layer took 6.4 times its weights, at 34 and at 95 MiB, beyond the 260 MiB of an idle checker. So a check now needs eight times its sample to be free, from 4 MiB on. Otherwise it is left out, with a warning. The look takes 0.14 ms.

Still no plan counts the checker, so a tight host makes fewer checks. And the look can be outdated when the check begins, or too hopeful for a layer with large activations. Counting the checker within `--memory` would pause runs that fit today, so it should come off the default only. But that is set before the job has been profiled.

**Test.** None yet. `tests/agent/test_memory_limit.py` covers the part that is fixed. The symptom is the resident memory of real processes, which depends on their libraries and their heaps.
