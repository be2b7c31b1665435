"""While the only worker of another machine is left out, the run halts at every step, for the layout that it has.

Promise: a slow worker is dealt "none if it costs more than it gives" (docs/failures.md), so it stops holding the others
up. A `layout` event comes "whenever any of it changes".
Trigger: three replicas train on one machine. A worker on a second machine is very slow, and is left out. A worker that
is left out for too little memory does the same, and for good.
What happens: the present layout is priced as one between machines, since the idle worker counts. The same layout, as a
proposal, is priced as one on a single machine. So it always seems worth a halt.
What should happen: the layout stays.
It needs root, to give a host the boot id of another machine.
"""

import time

from common import NotSetUp, main, pids

WINDOW = 20


def scenario(lab):
    lab.flags = ["--max-stages", 1, "--set", "batches=4", "--set", "pace=0.04", "--set", "width=256"]
    lab.start_etcd()
    a = lab.join("a", 3, machine=True)
    ours = set(pids(a.settled(3, steps=10)))
    lab.join("b", 1, machine=True)
    a.settled(4)
    lab.arm("forward", "sleep", 0.5, host="b", again=True)
    if not (out := a.first("layout", time.time(), 30, lambda layout: set(pids(layout)) == ours)):
        raise NotSetUp("the slow worker was never left out of the layout")
    time.sleep(WINDOW)
    layouts, steps = a.all("layout", out["time"]), a.all("step", out["time"])
    same = sum(layout["workers"] == out["workers"] for layout in layouts)
    return (
        same > 3,
        f"in {WINDOW} s, {len(steps)} steps had {len(layouts)} new layouts, of which {same} changed nothing",
    )


main(scenario)
