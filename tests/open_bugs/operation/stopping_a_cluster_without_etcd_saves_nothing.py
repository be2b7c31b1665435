"""If etcd is away, SIGTERM to every host saves nothing when the coordinator's host gets it a moment before the rest.

Promise (docs/checkpoints.md): "SIGTERM to every host of a cluster saves first". docs/cluster.md: "Training goes on while
[etcd] is away". docs/failures.md: "Only elections and new hosts wait for it."
Trigger: etcd has stopped, as when `kubectl delete -f deploy/kubernetes/` removes it first. The hosts train on. Then
they get SIGTERM, the coordinator's host one second before the others.
What happens: the coordinator leaves after 0.3 s, although it knows that nobody can replace it. The other hosts, which
hold the whole state and can reach the store, wait two deadlines and exit with 143. Every unsaved step is lost, and no
message says so.
What should happen: a coordinator that cannot be replaced saves before it leaves, as the coordinator of `run` does.
"""

import signal
import time

from common import main

FLAGS = ("--save-every", "1h")


def scenario(scene):
    scene.start_etcd()
    first = scene.join(*FLAGS)
    first.wait_for("layout")
    hosts = [scene.join(*FLAGS) for _ in range(2)]
    first.wait_for("layout", lambda event: len(event["workers"]) == 3)
    scene.etcd_process.kill()
    time.sleep(2)
    reached = first.last("step")
    first.wait_for("step", lambda event: event["step"] > reached + 20)
    reached = first.last("step")
    first.process.send_signal(signal.SIGTERM)
    time.sleep(1)
    for host in hosts:
        host.process.send_signal(signal.SIGTERM)
    statuses = [host.wait(75) for host in (first, *hosts)]
    saved = max(scene.saved(), default=0)
    said = {event["message"][:55] for host in hosts for event in host.all("warning") if "3.5" not in event["message"]}
    return saved < reached, f"stopped after step {reached}; statuses {statuses}; newest save {saved}; warnings {said}"


main(scenario)
