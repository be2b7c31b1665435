"""A frozen worker is evicted after the deadline if the coordinator freezes during its silence.

Promise: "A stalled or cut-off worker is evicted within a set deadline" (README.md, promise 4).
Trigger: with the default deadline of 5 s, a worker's host freezes, and 3.7 s later so does the coordinator's.
What happens: the old coordinator would have evicted at 4 s. The new one is elected 2 to 3 s later, and then waits 0.7 s more.
What should happen: `evicted` comes within 5 s of the worker's freeze.
"""

import signal
import time

from common import Cluster, main, now, wait


def scenario(folder):
    c = Cluster(folder, 5, "--stages", "2", "--save-every", "10")
    c.start(*c.hosts)
    layout = c.settle(5)
    leader = layout["coordinator"]["host"]
    worker = next(w for w in layout["workers"] if w["host"] != leader)
    c.signal(signal.SIGSTOP, worker["host"])
    start = now()
    time.sleep(3.7)
    c.signal(signal.SIGSTOP, leader)
    evicted = wait(lambda: [e for e in c.events("evicted") if e["worker"] == worker["id"]], 20)
    if not evicted:
        return True, "the worker was not evicted in 23 s"
    delay = evicted[0]["arrived"] - start
    return delay > 5.15, f"the worker was evicted after {delay:.2f} s, and the deadline is 5 s"


main(scenario)
