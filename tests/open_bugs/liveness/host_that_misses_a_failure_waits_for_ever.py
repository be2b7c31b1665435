"""A host that misses the run's failure never exits, and makes `status` forget that the run has failed.

Promise: a call that keeps raising "ends the run with status 1 and your traceback" (docs/failures.md), and the exit
status is "1 if the job failed" (docs/commands.md). A host that misses a successful end learns of it from the store.
Trigger: `--stages 2`, on three hosts with one worker each. One host is cut off for a few seconds. Meanwhile the job
raises on the others, which exit 1.
What happens: the third host is back, elects a coordinator of its own, and says `paused` for ever. A scheduler that waits
for all hosts never ends the job. Its coordinator also overwrites the status, so `unbroken status` says "paused" in
place of "failed" and the traceback.
What should happen: it was part of the run that failed, so it exits 1.
It needs root, for network namespaces.
"""

import os
import time

from common import boss, main, need, until

DEADLINE = 2


def scenario(lab):
    lab.flags = ["--stages", 2, "--deadline", DEADLINE]
    lab.wire("a", "b", "c")
    lab.start_etcd()
    hosts = [lab.join(name, 1) for name in "abc"]
    layout = hosts[0].settled(3)
    absent = next(host for host in hosts if host.process.pid != os.getpgid(boss(layout)))
    others = [host for host in hosts if host is not absent]
    lab.firewall(absent.name, ["etcd", *(host.name for host in others)])
    lab.arm("example", "raise", again=True)
    need(lambda: all(host.status == 1 for host in others), 40, "the two others to fail")
    before = lab.command("status", lab.store).stdout.split("\n")[0]
    time.sleep(DEADLINE)
    lab.firewall(absent.name, [])
    if until(lambda: absent.status is not None, 30 * DEADLINE):
        return absent.status != 1, f"the host exited with status {absent.status}"
    after = lab.command("status", lab.store).stdout.split("\n")[0]
    return (
        True,
        f"30 deadlines after the others exited 1, its last event is `{absent.events[-1]['event']}`; status went from {before[:24]!r} to {after[:24]!r}",
    )


main(scenario, private_network=True)
