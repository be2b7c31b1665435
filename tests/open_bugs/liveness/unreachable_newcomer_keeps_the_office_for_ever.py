"""A newcomer that nobody can reach wins an election and keeps the office for ever. All other hosts stand idle.

Promise: a coordinator that "reaches etcd, but not most workers ... lets one of their hosts replace it". "If it was cut
off before it was elected, that takes about two" deadlines (docs/failures.md).
Trigger: two hosts with two replicas each train. Host c, with one worker, reaches etcd and the store, but a firewall
drops everything between it and the others. So it keeps looking at etcd. The coordinator then crashes, and c wins the
election. To force that, the main processes of the others are held for a moment.
What happens: c has never heard of any other worker, so it misses nobody, and its claim is not weak. It clears every
doubt. It goes back to the last save and trains alone. The four workers that hold the newest state never work again, and
their hosts print nothing more.
What should happen: within a few deadlines, the four train on.
It needs root, for network namespaces.
"""

import signal
import time

from common import boss, main, send, until

DEADLINE = 3


def scenario(lab):
    lab.flags = ["--max-stages", 1, "--deadline", DEADLINE, "--set", "pace=0.05"]
    lab.wire("a", "b", "c")
    lab.firewall("c", ["a", "b"])
    lab.start_etcd()
    a, b = lab.join("a", 2), lab.join("b", 2)
    a.settled(4)
    c = lab.join("c", 1)
    c.expect("started")
    layout = a.settled(4)
    for host in (a, b):
        host.process.send_signal(signal.SIGSTOP)
    send(boss(layout), signal.SIGKILL)
    died = time.time()
    until(lambda: c.all("layout") or c.all("paused"), DEADLINE)
    for host in (a, b):
        host.process.send_signal(signal.SIGCONT)
    if found := a.first("layout", died, 25 * DEADLINE, lambda event: len(event["workers"]) >= 4):
        return False, f"the four trained on after {found['time'] - died:.1f} s"
    reached, alone = a.all("step")[-1]["step"], len(c.all("step"))
    said = [event["event"] for event in a.events if event["time"] > died + 1]
    return (
        True,
        f"four workers have stood at step {reached} for 25 deadlines (events since: {said}), while one made {alone} steps from the start",
    )


main(scenario, private_network=True)
