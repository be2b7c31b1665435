"""A paused run that still holds all of its state does not save it, even when it is told to stop.

Promise: "Ctrl-C or SIGTERM to `run`, or SIGTERM to every host of a cluster, saves first" (docs/checkpoints.md).
Trigger: a two-way pipeline of four stages on four workers, so each layer has two holders. One worker dies and is not
restarted. The run pauses, with every layer still held. It then gets SIGTERM.
What happens: only a layout can save, and three workers are too few for one. They are dismissed, and every step since
the last save is lost.
What should happen: the last step is saved before the run exits.
"""

import signal
import time

from common import main, need, pids, send


def scenario(lab):
    flags = ["--stages", 4, "--schedule", "two-way", "--max-restarts", 0, "--set", "layers=8", "--set", "batches=8"]
    run = lab.run(4, *flags)
    layout = run.settled(4, steps=10)
    victim, *rest = layout["workers"]
    need(lambda: any(worker["layers"] == victim["layers"] for worker in rest), 0, "a second holder of each layer")
    send(pids(layout)[0], signal.SIGKILL)
    run.expect("paused")
    time.sleep(2)
    run.process.send_signal(signal.SIGTERM)
    need(lambda: run.status is not None, 90, "the run to stop")
    reached, saved = run.all("step")[-1]["step"], max((event["step"] for event in run.all("saved")), default=0)
    return saved < reached, f"it exited with {run.status} at step {reached}, and its last save is of step {saved}"


main(scenario)
