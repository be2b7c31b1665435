"""A cut-off worker is evicted after about two deadlines if etcd was out of reach for a moment while the coordinator crashed.

Promise: "A stalled or cut-off worker is evicted within a set deadline" (README.md, promise 4).
Trigger: with the default deadline of 5 s, one host is cut off from the other hosts, and the coordinator crashes. For the next 2.5 s
only the cut-off host reaches etcd, so it wins the election.
What happens: the others wait for that winner, which they cannot reach, for more than a deadline before they elect one of their own.
What should happen: `evicted` comes within 5 s of the cut, not counting the time in which the others had neither a coordinator nor etcd.
With the argument `control`, it is the cut-off host that misses etcd for that time.
"""

import os
import signal
import sys
import time

from common import Cluster, main, now, wait


def scenario(folder):
    c = Cluster(folder, 5, "--stages", "2", "--save-every", "10")
    c.start(*c.hosts)
    layout = c.settle(5)
    worker = next(w for w in layout["workers"] if w["host"] != layout["coordinator"]["host"])
    others = [host for host in c.hosts if host != worker["host"]]
    without_etcd = [worker["host"]] if "control" in sys.argv else others
    c.cut([worker["host"]], others)
    start = now()
    c.cut(without_etcd, ["etcd"])
    os.kill(layout["coordinator"]["pid"], signal.SIGKILL)
    crashed = now()
    time.sleep(2.5)
    pairs = [f"{c.address[a]} . {c.address[b]}" for host in without_etcd for a, b in ((host, "etcd"), ("etcd", host))]
    c.shell("nft -f -", f"delete element ip t cut {{ {', '.join(pairs)} }}")
    excused = 0 if "control" in sys.argv else now() - crashed
    evicted = wait(lambda: [e for e in c.events("evicted") if e["worker"] == worker["id"]], 25)
    if not evicted:
        return True, "the worker was not evicted in 27 s"
    delay = evicted[0]["arrived"] - start
    return (
        delay - excused > 5.15,
        f"the worker was evicted after {delay:.2f} s, of which {delay - excused:.2f} s count, and the deadline is 5 s",
    )


main(scenario)
