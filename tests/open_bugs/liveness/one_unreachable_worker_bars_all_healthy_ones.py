"""One worker that is cut off from its peers gets them evicted in its place, and the pause then never ends.

Promise: "A stalled or cut-off worker is evicted within the deadline" (README.md, promise 4). A paused run "goes on by
itself when enough are there" (docs/failures.md).
Trigger: `--stages 2`, and a host without workers coordinates. Host a reaches it, but a firewall lies between a and the
healthy hosts b and c, which come one after the other.
What happens: each is laid out beside a. The tie between the two ends of a cut goes against the later name, so the
healthy one is evicted, and a never is. It may return only once it reaches a, even if the run needs it. So the run stays
`paused` with have=1 and need=2, while b and c reach each other and the coordinator.
What should happen: as soon as b and c are there, they train.
It needs root, for namespaces.
"""

import time

from common import main

DEADLINE = 2


def scenario(lab):
    lab.flags = ["--stages", 2, "--deadline", DEADLINE]
    lab.wire("boss", "a", "b", "c")
    lab.firewall("a", ["b", "c"])
    lab.start_etcd()
    boss = lab.join("boss", 0)
    boss.expect("paused")
    lab.join("a", 1, machine=True)
    boss.expect("paused", when=lambda event: event["have"] == 1)
    for name in "bc":
        started = lab.join(name, 1, machine=True).expect("started")
        boss.first("evicted", after=started["time"], seconds=3 * DEADLINE)
    if boss.first("step", after=time.time(), seconds=30 * DEADLINE):
        return False, "the healthy workers train"
    out = sorted({event["worker"].partition("-")[0] for event in boss.all("evicted")})
    paused = boss.all("paused")[-1]
    return (
        True,
        f"no step for 30 deadlines with two healthy workers; evicted: {out}; paused: have {paused['have']}, need {paused['need']}",
    )


main(scenario, private_network=True)
