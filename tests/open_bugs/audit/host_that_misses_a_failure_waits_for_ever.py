"""A host that was starting or frozen while the run failed does not exit. It says `paused`, and waits for ever.

Promise: an exception that persists ends the run with status 1 (docs/failures.md, docs/commands.md).
Trigger: one host is launched, and another is frozen, before a layer begins to raise everywhere. The run fails and the other hosts exit with 1.
Only then does the first finish starting, and the second wakes. They come one after the other, so each is alone.
What happens: each becomes the coordinator of a run that is over. `status` changes from failed to paused, so the cause is hidden.
What should happen: a host that was launched before the failure exits with 1, as one that misses a finish exits with 0.
"""

import json
import signal
import time

from common import Cluster, main, wait


def scenario(folder):
    c = Cluster(folder, 5, "--stages", "2", "--save-every", "10", "--deadline", "2")
    starting, rest = c.hosts[0], c.hosts[1:]
    c.start(*rest)
    leader = c.settle(4)["coordinator"]["host"]
    frozen = next(host for host in rest if host != leader)
    c.start(starting)
    time.sleep(0.3)
    c.signal(signal.SIGSTOP, starting, frozen)  # For the first, this stands for a slow import or preflight.
    rest.remove(frozen)
    for host in c.hosts:
        c.trap(host, "forward", "raise")
    wait(lambda: all(c.processes[host].poll() == 1 for host in rest), 40, "the run to fail")
    saw, showed = [], False
    for name, host in (("frozen", frozen), ("starting", starting)):
        c.signal(signal.SIGCONT, host)
        wait(lambda: c.processes[host].poll() is not None, 30)  # noqa: B023
        status, state = c.processes[host].poll(), json.loads(c.command("status", "--json").stdout)["state"]
        saw.append(
            f"the {name} host {'had not exited after 30 s' if status is None else f'exited with {status}'}, and `status` said {state}"
        )
        showed |= status != 1
        c.signal(signal.SIGKILL, host)
    return showed, "; ".join(saw)


main(scenario)
