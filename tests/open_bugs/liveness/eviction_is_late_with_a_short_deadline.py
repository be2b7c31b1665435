"""With a short --deadline, the workers of a frozen coordinator's host are evicted long after it.

Promise: "A stalled or cut-off worker is evicted within the deadline" (README.md, promise 4), for any --deadline that is
accepted. docs/failures.md admits that with one under 5 s "replacing a frozen or cut-off coordinator can take longer".
Trigger: three hosts hold one stage each, with --deadline 1. The coordinator's whole host is frozen.
What happens: two waits of 0.35 deadlines, the election, and then the half deadline for which a new coordinator waits
for a missing holder add up to more than the deadline. With replicas in place of stages, it took 0.95 s.
What should happen: `evicted` comes within 1 s, or such a deadline is refused.
"""

import os
import signal
import time

from common import boss, main, need

DEADLINE, SLACK = 1, 0.25


def scenario(lab):
    lab.flags = ["--stages", 3, "--deadline", DEADLINE]
    lab.start_etcd()
    hosts = [lab.join(name, 1) for name in "abc"]
    need(lambda: hosts[0].all("started") or hosts[0].status is not None, 60, "a start")
    if hosts[0].status == 2:
        return False, "the deadline was refused"
    layout = hosts[0].settled(3, steps=20)
    group = os.getpgid(boss(layout))
    victim = next(worker for worker in layout["workers"] if os.getpgid(worker["pid"]) == group)
    witness = next(host for host in hosts if host.process.pid != group)
    os.killpg(group, signal.SIGSTOP)
    frozen = time.time()
    if not (event := witness.first("evicted", frozen, 30, lambda event: event["worker"] == victim["id"])):
        return True, "the frozen worker was not evicted in 30 s"
    return event[
        "time"
    ] - frozen > DEADLINE + SLACK, f"evicted after {event['time'] - frozen:.2f} s, with a deadline of {DEADLINE} s"


main(scenario)
