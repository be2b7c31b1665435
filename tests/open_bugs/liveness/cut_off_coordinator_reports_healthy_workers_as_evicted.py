"""A coordinator that is cut off reports every healthy worker as evicted, and that goes into the run's history.

Promise: a worker "is evicted only if it stays silent" (docs/failures.md), and `history` prints the run's events. The
same document admits that "until it finds out, its own host may report the others as evicted".
Trigger: three hosts with one replica each. The coordinator's host is cut off from the two others and from etcd for
three deadlines. The two elect a successor, and train on without a break.
What happens: the old coordinator has lost most workers and etcd at once, but takes the fault for theirs. Its host
prints `evicted` for both healthy workers, and `unbroken history` lists those evictions for good.
What should happen: only the cut-off worker is reported as evicted.
It needs root, for network namespaces.
"""

import json
import os
import time

from common import boss, main

DEADLINE = 5


def scenario(lab):
    lab.flags = ["--max-stages", 1, "--deadline", DEADLINE, "--set", "pace=0.05"]
    lab.wire("a", "b", "c")
    lab.start_etcd()
    hosts = [lab.join(name, 1) for name in "abc"]
    layout = hosts[0].settled(3, steps=10)
    group = os.getpgid(boss(layout))
    cut = next(host for host in hosts if host.process.pid == group)
    others = [host for host in hosts if host is not cut]
    healthy = {worker["id"] for worker in layout["workers"] if os.getpgid(worker["pid"]) != group}
    lab.firewall(cut.name, ["etcd", *(host.name for host in others)])
    began = time.time()
    time.sleep(3 * DEADLINE)
    others[0].expect("step", after=began + DEADLINE, seconds=1)
    lab.firewall(cut.name, [])
    others[0].settled(3, after=time.time())
    time.sleep(2)
    history = [json.loads(line) for line in lab.command("history", lab.store).stdout.splitlines()]
    printed = {event["worker"] for event in cut.all("evicted")} & healthy
    recorded = {event["worker"] for event in history if event["event"] == "evicted"} & healthy
    return bool(
        printed or recorded
    ), f"of 2 healthy workers, the cut-off host reported {len(printed)} as evicted, and the history has {len(recorded)}"


main(scenario, private_network=True)
