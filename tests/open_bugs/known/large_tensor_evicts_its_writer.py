"""Saving one large tensor gets its healthy worker evicted, so the save starts again and again.

Promise: only a stalled or cut-off worker is evicted, saves are made in the background, and the last step is always
saved (README.md, docs/checkpoints.md). journal/call-timeout.md says that this "is still open".
Trigger: a tensor whose serialisation outlasts 0.8 deadlines. `safetensors.torch.save` holds the GIL for about 0.7 s
for each GiB, and `safetensors.torch.load` for as long or longer. At the default deadline that takes a tensor of 4 to
6 GiB, such as the embedding of a 70-billion-parameter model in float32. This script has 2 GiB and `--deadline 1`.
What happens: the steps are made, and then the worker is evicted as silent in one try at the last save after
another. The run ends only if a try happens to be quick enough.
What should happen: the run saves and exits 0, with no eviction. `--control` cuts the same bytes into 128 tensors.
It needs about 12 GiB of memory and 4 GiB of disk.
"""

import sys
import time
from pathlib import Path

from common import BUG, HERE, RIGHT, Host, main, need, sets, until


def scenario(folder: Path) -> tuple[int, str]:
    job = [HERE / "job_large_tensor.py", *sets(pieces=128 if "--control" in sys.argv else 1)]
    run = Host("run", *job, "--dir", folder / "run", "--workers", 1, "--deadline", 1, "--save-every", 1000)
    step = need(run.wait_for("step", lambda event: event["step"] == 2, 90), f"there was no step 2. {run.errors}")
    need(not run.all("evicted", lambda event: event["time"] < step["time"]), "this machine is too busy")
    until(lambda: run.status is not None or len(run.all("evicted")) >= 8, 45)
    evicted, saved = run.all("evicted"), run.all("saved")
    if run.status == 0 and saved and not evicted:
        return RIGHT, "the run saved and finished with no eviction"
    reasons = sorted({event["reason"] for event in evicted})
    return BUG, (
        f"{len(evicted)} evictions of a healthy worker in {time.time() - step['time']:.0f} s {reasons}, "
        f"{len(run.all('restored'))} restores, {len(saved)} saves, exit status {run.status}. {run.errors}"
    )


main(scenario)
