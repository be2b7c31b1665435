"""A newcomer that stalls just before the coordinator is lost is never evicted.

Promise: "A stalled or cut-off worker is evicted within a set deadline" (README.md). docs/failures.md admits this case.
Trigger: a worker is killed, and the one that its host starts in its place freezes while it builds its layers. Then the coordinator's host freezes.
What happens: no `evicted` ever names it. With `--control` the coordinator stays, and it is evicted after 4 s.
What should happen: `evicted` comes within the deadline of 5 s.
"""

import os
import signal
import sys

from common import Cluster, main, now, wait


def scenario(folder):
    c = Cluster(folder, 5, "--stages", "2", "--save-every", "10")
    c.start(*c.hosts)
    layout = c.settle(5)
    leader = layout["coordinator"]["host"]
    old = next(w for w in layout["workers"] if w["host"] != leader)
    trap = c.trap(old["host"], "build", "freeze")
    os.kill(old["pid"], signal.SIGKILL)
    wait(lambda: not trap.exists(), 30, "the newcomer")
    start = now()
    if "--control" not in sys.argv:
        c.signal(signal.SIGSTOP, leader)
    evicted = wait(
        lambda: [
            e for e in c.events("evicted", start) if e["worker"].startswith(old["host"]) and e["worker"] != old["id"]
        ],
        20,
    )
    if not evicted:
        return True, "the frozen newcomer was not evicted in 20 s"
    return evicted[0][
        "arrived"
    ] - start > 5.15, f"the frozen newcomer was evicted after {evicted[0]['arrived'] - start:.2f} s"


main(scenario)
