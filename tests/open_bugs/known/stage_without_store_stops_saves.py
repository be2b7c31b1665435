"""One host of three loses its mount, and the run never saves or finishes again, though the other two could.

Promise: the run keeps going as machines fail, and a failure costs a few minutes of work at most (README.md).
docs/failures.md admits the limit: "If none of a stage's workers can write, saves wait."
Trigger: three hosts in two stages, so one stage has one worker. That host's view of DIR goes away for good.
What happens: it keeps its place, so no save is ever whole again. Training goes on unsaved, and at the last step the
run waits for ever. Killing that host does not lose only its own time: its stage goes back to the last save.
What should happen: its layers move to a host that can write, or another worker writes its shards, and saves go on.
`--control` takes the mount from a host that has a replica.
"""

import sys
import time
from collections import Counter
from pathlib import Path

from common import BUG, HERE, RIGHT, Host, etcd, main, need

DEADLINE, WAIT = 3, 60


def scenario(folder: Path) -> tuple[int, str]:
    (folder / "shared").mkdir()
    flags = ["--etcd", etcd(folder), "--stages", 2, "--max-stages", 2, "--save-every", 10, "--deadline", DEADLINE]

    def host(name: str, workers: int) -> Host:
        (folder / name).symlink_to(folder / "shared")
        return Host("join", HERE / "job_small.py", "--dir", folder / name / "run", "--workers", workers, *flags)

    first = host("coordinator", 0)
    need(first.wait_for("started"), f"the first host did not start. {first.errors}")
    time.sleep(1)
    hosts = {name: host(name, 1) for name in "abc"}
    need(first.wait_for("layout", lambda event: len(event["workers"]) == 3, 50), "the hosts did not gather")
    need(first.wait_for("saved", since=time.time() + 2, seconds=20), "there was no save")
    workers = first.all("layout")[-1]["workers"]
    sizes, wanted = Counter(worker["stage"] for worker in workers), 2 if "--control" in sys.argv else 1
    victim = need([worker for worker in workers if sizes[worker["stage"]] == wanted], "no pool has that size")[0]
    name = next(name for name, one in hosts.items() if victim["pid"] in one.pids())
    (folder / name).unlink()
    began, step = time.time(), first.all("step")[-1]["step"]
    if saved := first.wait_for("saved", lambda event: event["step"] > step + 10, WAIT):
        return RIGHT, f"saves went on after {saved['time'] - began:.1f} s"
    steps, last = len(first.all("step", since=began)), first.all("saved")[-1]["step"]
    return (
        BUG,
        f"{steps} steps and no save in {WAIT // DEADLINE} deadlines, though two hosts can write. Last save: {last}",
    )


main(scenario)
