"""If only a host's main process freezes, the whole run stands still for 20 s, whatever the deadline, and nobody is evicted.

Promise: "Nobody waits for the dead. A stalled or cut-off worker is evicted within the deadline" (README.md, promise 4).
Trigger: two hosts with two replicas each, and --deadline 2. The `unbroken join` process of the host that does not
coordinate gets SIGSTOP, which does not reach its workers.
What happens: that process passes the spot checks on. Sixteen steps later its workers wait for their answers, for a fixed
20 s, while they go on reporting. All other workers wait for them.
What should happen: no step waits longer than the deadline.
"""

import os
import signal
import time
from itertools import pairwise

from common import boss, main

DEADLINE = 2


def scenario(lab):
    lab.flags = ["--max-stages", 1, "--deadline", DEADLINE]
    lab.start_etcd()
    hosts = [lab.join(name, 2) for name in "ab"]
    layout = hosts[0].settled(4, steps=20)
    witness, victim = sorted(hosts, key=lambda host: host.process.pid != os.getpgid(boss(layout)))
    victim.process.send_signal(signal.SIGSTOP)
    frozen = time.time()
    time.sleep(30)
    times = [frozen, *(event["time"] for event in witness.all("step", frozen)), time.time()]
    gap = max(later - earlier for earlier, later in pairwise(times))
    return (
        gap > 2 * DEADLINE,
        f"the longest wait for a step was {gap:.1f} s, with a deadline of {DEADLINE} s and {len(witness.all('evicted'))} evictions",
    )


main(scenario)
