"""With no fault at all, a worker needs up to a seventh more than `plan` says, and so more than `--memory`.

Promise: `--memory` is "what one worker may use", and `plan` gives "each worker's memory" (docs/commands.md). "With AdamW
in float32 a worker needs 20 bytes a parameter, and about 0.7 GiB more; `unbroken plan` gives the figure" (docs/cluster.md).
Trigger: 30 linear layers of 9 MiB with stock AdamW, on three replicas whose `--memory` is 1% above the figure of `plan`.
What happens: from step 1 on, most workers have about 24 bytes a parameter resident. With the argument `limit` there are
60 layers and one worker, no flag names the memory, and the process has a real limit of which that figure is 84%. The
update then runs out of memory at step 1, again and again.
What should happen: the worker stays within `--memory`.
"""

import re
import sys

from common import NotSetUp, main, peak, pids, until

WORKERS, LAYERS = (1, 60) if "limit" in sys.argv else (3, 30)
JOB = ("--set", f"layers={LAYERS}", "--set", "fused=False", "--max-stages", 1)


def scenario(lab):
    plan = lab.command("plan", lab.job, "--workers", WORKERS, "--memory", "16GiB", *JOB)
    sizes = re.findall(r"([\d,.]+) ([MG])iB", plan.stdout)
    if len(sizes) < 3:
        raise NotSetUp(f"cannot read the plan: {plan.stdout} {plan.stderr}")
    planned = float(sizes[2][0].replace(",", "")) * (1024 if sizes[2][1] == "G" else 1)
    allowed, flags = int(1.01 * planned), ["--deadline", 20, "--save-every", "1000s"]
    if "limit" in sys.argv:
        lab.prefix = ["prlimit", f"--data={int(allowed / 0.85) << 20}", "--core=0"]
    else:
        flags += ["--memory", f"{allowed}MiB"]
    run = lab.run(WORKERS, *JOB, *flags)
    until(lambda: run.status is not None or len(run.all("step")) > 1 or len(run.all("restored")) > 1, 90)
    if run.status == 2:
        return False, f"the job was refused: {run.errors.strip()[-200:]}"
    if any("allocate memory" in event["message"] for event in run.all("warning")):
        return (
            True,
            f"the plan says {planned:.0f} MiB, and the worker ran out of memory under a limit of {allowed / 0.85:.0f} MiB",
        )
    used = max(map(peak, pids(run.settled(WORKERS, steps=2, seconds=10))))
    return (
        used > allowed,
        f"the plan says {planned:.0f} MiB, --memory is {allowed} MiB, and a worker had {used} MiB resident",
    )


main(scenario)
