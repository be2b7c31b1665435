"""One host that cannot read the store holds up a restore for ever, although the others can read it and are enough for a pipeline.

Promise: the run does not wait for a cut-off worker, and pauses only with too few for a pipeline (README.md, promise 4).
docs/failures.md admits: "If none of a stage's workers can read it, the run keeps trying."
Trigger: three workers train in two stages, so one is alone in its stage. Its host loses the mount, and the worker is killed and restarted.
The run must go back to the save.
What happens: that worker is given the stage again and again. The two healthy workers stay in the other stage, and nothing is trained.
What should happen: a healthy worker reads those layers and passes them on, or the run goes on without that host. `--control` keeps the mount.
"""

import os
import signal
import sys

from common import Cluster, NotSetUp, main, now, wait


def scenario(folder):
    c = Cluster(
        folder, 3, "--stages", "2", "--max-stages", "2", "--schedule", "1f1b", "--save-every", "10", "--deadline", "2"
    )
    c.start(*c.hosts)
    workers = c.settle(3)["workers"]
    lone = [w for w in workers if sum(other["stage"] == w["stage"] for other in workers) == 1]
    if not lone:
        raise NotSetUp("no worker is alone in its stage")
    wait(lambda: c.events("saved"), 20, "a save")
    # The healthy hosts sleep for a moment, so that the new worker is there when the run is laid out again.
    healthy = [host for host in c.hosts if host != lone[0]["host"]]
    if "--control" not in sys.argv:
        c.unmount(lone[0]["host"])
    c.signal(signal.SIGSTOP, *healthy)
    os.kill(lone[0]["pid"], signal.SIGKILL)
    wait(lambda: False, 0.5)
    c.signal(signal.SIGCONT, *healthy)
    start = now()
    if wait(
        lambda: c.events("restored", start) and len(c.events("step", c.events("restored", start)[0]["time"])) >= 5, 60
    ):
        return False, f"training went on after {now() - start:.1f} s"
    warnings = c.events("warning", start)
    return (
        True,
        f"no training in 60 s, which is 30 deadlines. The last warning: {warnings[-1]['message'][:130] if warnings else None}",
    )


main(scenario)
