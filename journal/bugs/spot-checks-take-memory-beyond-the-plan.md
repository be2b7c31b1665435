# Spot checks take memory that no plan counts

Severity: crash or hang. Status: open.

**How it showed.** At `--memory 750MiB`, with blocks of 35 MB, a worker's checking process reached 935 MiB. One check took 18 times its layer's weights. If a host's real limit is near its workers' `--memory`, the kernel can kill one of its processes.

**Found by.** Our own measurements, before `d14d9341`.

**Cause.** plan/costs.py counts only the worker. Its checker loads the job again, and builds layers of its own. `_host_can_check` (worker/spot_checks.py) skips a check unless five times the sample is free, which is too little, and samples of up to 64 MiB are not asked about.
By reading, `available_memory` (device/cpu/device.py) sees only the root cgroup of version 2. Under Slurm or systemd it may then take the node's memory for the job's.

**Fix.** None was tried. Measure a check's peak in the preflight, and count it in the plan and in `unbroken plan`. Read the limits of the process's own cgroup and its parents.

**Test.** None yet. The symptom is the resident memory of real processes, which depends on their libraries and their heaps.
