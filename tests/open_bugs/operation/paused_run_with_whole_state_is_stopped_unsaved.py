"""Ctrl-C to a paused run throws its state away in silence, although the remaining workers hold all of it.

Promise (docs/checkpoints.md): "Ctrl-C or SIGTERM to `run` saves first". A run saves "when it is stopped".
Trigger: a two-way pipeline of two workers, so that each holds every layer. One dies and stays dead, and the run pauses.
Then Ctrl-C. `--schedule auto` also chooses two-way pipelines, on large clusters.
What happens: no save is made, in the pause or at the stop, and there is no warning. The exit status is 130.
What should happen: the state is saved. A save needs a holder of each layer, and not --stages workers.
"""

import os
import signal

from common import NotSetUp, main


def scenario(scene):
    run = scene.run("--workers", 2, "--stages", 2, "--schedule", "two-way", "--max-restarts", 0, "--save-every", "1h")
    run.wait_for("step", lambda event: event["step"] >= 30)
    workers = run.all("layout")[-1]["workers"]
    if [len(worker["layers"]) for worker in workers] != [4, 4]:
        raise NotSetUp(f"the workers do not hold every layer: {workers}")
    os.kill(workers[0]["pid"], signal.SIGKILL)
    run.wait_for("paused")
    os.killpg(run.pid, signal.SIGINT)
    status, reached, saved = run.wait(70), run.last("step"), max(scene.saved(), default=0)
    warnings = [event["message"] for event in run.all("warning")]
    return saved < reached, f"stopped at step {reached} with status {status}; newest save {saved}; warnings {warnings}"


main(scenario)
