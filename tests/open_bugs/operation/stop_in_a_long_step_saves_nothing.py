"""Ctrl-C makes no save if the step under way outlasts --stop-timeout, although the step before it is whole in memory.

Promise (docs/checkpoints.md): "Ctrl-C or SIGTERM to `run` saves first". docs/failures.md: "A step may take as long as it
likes." The first of these documents admits that the host leaves if the save takes too long, but here none is begun.
Trigger: steps take 32 s, and --stop-timeout is 10 s. With the default of 60 s, any step or evaluation of over a minute.
What happens: a stop is looked at only between steps. The host warns and exits, and every unsaved step is lost.
What should happen: the step under way is abandoned, and the last whole step is saved. That takes a fraction of a second.
"""

import os
import signal
import time

from common import main


def scenario(scene):
    slow = scene.folder / "slow"
    run = scene.run("--set", f"slow_if={slow}", "--save-every", "1h", "--stop-timeout", 10, "--call-timeout", 60)
    run.wait_for("step", lambda event: event["step"] >= 50)
    slow.touch()
    time.sleep(5)
    reached = run.last("step")
    os.killpg(run.pid, signal.SIGINT)
    status, saved = run.wait(70), max(scene.saved(), default=0)
    return saved < reached, f"stopped after step {reached} with status {status}; newest save {saved}"


main(scenario)
