"""A host that was cut off, and then wins an election, reports the healthy majority as evicted, and stalls it.

Promise: a worker "is evicted only if it stays silent", and nobody waits longer than the deadline for one that is cut
off (README.md, promise 4). docs/failures.md admits this case under "It reaches etcd, but not most workers".
Trigger: three hosts with one replica each. Host c is cut off from the two others, but not from etcd, and is evicted.
The coordinator then crashes, and c wins the election. To force that, the others' main processes are held for a moment.
What happens: c's coordinator evicts the two healthy workers, which goes into the history. Their hosts may challenge it
only after a deadline of silence.
What should happen: neither is reported as evicted, and they train on within the deadline.
It needs root, for network namespaces.
"""

import json
import os
import signal
import time

from common import boss, main, send

DEADLINE = 5


def scenario(lab):
    lab.flags = ["--max-stages", 1, "--deadline", DEADLINE, "--set", "pace=0.05"]
    lab.wire("a", "b", "c")
    lab.start_etcd()
    a, b = lab.join("a", 1), lab.join("b", 1)
    a.settled(2)
    c = lab.join("c", 1)
    layout = a.settled(3)
    healthy = {worker["id"] for worker in layout["workers"] if os.getpgid(worker["pid"]) != c.process.pid}
    lab.firewall("c", ["a", "b"])
    a.expect("evicted")
    for host in (a, b):
        host.process.send_signal(signal.SIGSTOP)
    send(boss(layout), signal.SIGKILL)
    died = time.time()
    time.sleep(1)
    for host in (a, b):
        host.process.send_signal(signal.SIGCONT)
    stall = a.expect("layout", died, 12 * DEADLINE, lambda event: len(event["workers"]) == 2)["time"] - died
    time.sleep(3)
    history = [json.loads(line) for line in lab.command("history", lab.store).stdout.splitlines()]
    wronged = {event["worker"] for event in history if event["event"] == "evicted"} & healthy
    return (
        bool(wronged) or stall > DEADLINE + 1,
        f"the healthy workers stood still for {stall:.1f} s, and the history has {len(wronged)} of 2 as evicted",
    )


main(scenario, private_network=True)
