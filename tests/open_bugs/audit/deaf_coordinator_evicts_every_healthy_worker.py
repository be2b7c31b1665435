"""With a short deadline, a coordinator that can send but not receive evicts every healthy worker, and their hosts report it.

Promise: a worker is evicted only if it is silent, and of a cut-off coordinator only "its own host may report the others as evicted"
(docs/failures.md). The cut-off worker is evicted within the deadline (README.md).
Trigger: with --deadline 1.5, all packets to the coordinator's host are dropped. Those from it still arrive. Tried up to three times.
What happens: the other hosts go on hearing it, and print `evicted` for their own workers. The worker that is cut off is evicted late.
What should happen: the healthy hosts report only the cut-off worker as evicted, within the deadline. Refusing so short a deadline is fine too.
"""

from common import Cluster, main, now, wait

DEADLINE = 1.5


def scenario(folder):
    c = Cluster(folder, 4, "--stages", "2", "--save-every", "10", "--deadline", str(DEADLINE))
    c.start(*c.hosts)
    if wait(lambda: c.events("step") or all(c.processes[host].poll() == 2 for host in c.hosts), 60) is True:
        return False, "the deadline was refused"
    for _ in range(3):
        leader = c.settle(4)["coordinator"]["host"]
        rest = [host for host in c.hosts if host != leader]
        c.cut(["etcd", *rest], [leader], both_ways=False)
        start = now()
        wait(lambda: False, 6)
        evicted = c.events("evicted", start, rest)
        healthy = sorted({e["worker"] for e in evicted if not e["worker"].startswith(leader)})
        delay = min((e["arrived"] - start for e in evicted if e["worker"].startswith(leader)), default=float("inf"))
        saw = f"healthy hosts reported {len(healthy)} of 3 healthy workers as evicted, and the cut-off one after {delay:.2f} s; the deadline is {DEADLINE} s"
        if healthy or delay > DEADLINE + 0.15:
            return True, saw
        c.mend()
    return False, saw


main(scenario)
