"""A host that starts a little after the others have failed on a damaged save says `paused` for ever.

Promise: "If a file of the newest save is missing, cut short or changed, the run names it and exits 1" (docs/checkpoints.md).
Hosts may start "in any order and at any time" (README.md).
Trigger: a run with `--stages 2` is resumed on three hosts, and a shard of its newest save is missing. Two hosts form a
pipeline, find the damage and exit 1. The third is a few seconds slower to start.
What happens: it elects itself, and waits for a second worker that will never come. It never names the damage, and it
replaces the status "failed" with "paused".
What should happen: it names the damaged file and exits 1. That takes no pipeline, and the store says why the run failed.
"""

import signal

from common import main, need, until

DEADLINE = 2


def scenario(lab):
    lab.flags = ["--stages", 2, "--deadline", DEADLINE]
    first = lab.run(2, name="first")
    first.settled(2)
    first.process.send_signal(signal.SIGTERM)
    need(lambda: first.status is not None and first.all("saved"), 30, "a save and a stop")
    next((lab.store / first.all("saved")[-1]["manifest"]).parent.rglob("*.safetensors")).unlink()
    lab.start_etcd()
    early = [lab.join(name, 1) for name in "ab"]
    need(lambda: all(host.status == 1 for host in early), 60, "two hosts to fail")
    late = lab.join("late", 1)
    need(lambda: late.events or late.status is not None, 60, "the late host to start")
    if until(lambda: late.status is not None, 30 * DEADLINE):
        return late.status != 1, f"the late host exited with status {late.status}"
    status = lab.command("status", lab.store).stdout.split("\n")[0]
    return (
        True,
        f"30 deadlines on, the late host's last event is `{late.events[-1]['event']}`, and the status is {status[:24]!r}",
    )


main(scenario)
