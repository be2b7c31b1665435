"""When layers change hands in a model that only just fits, the death of the coordinator process loses trained steps.

Promise: the run goes back to its last save only if a worker that died "was the last to hold a layer", and a dead
coordinator is simply replaced (docs/failures.md). "SIGTERM to one host hands over its work" (docs/commands.md).
Trigger: four workers near `--memory`. One is told to leave, so three must share its layers. While they build their new
layers, the coordinator's process is killed. No worker dies. With the argument `control`, nothing is killed.
What happens: the workers have freed the layers that they sent, and the halt drops those that are in the mail. Nobody
holds them, so the run says `restored` and trains all steps since the last save again.
What should happen: the run goes on from the step that it had reached.
"""

import signal
import sys
import time

from common import boss, main, need, pids, send, until


def scenario(lab):
    flags = ("--memory", "790MiB", "--deadline", 10, "--save-every", "1000s")
    run = lab.run(4, *flags, "--max-restarts", 0)
    layout = run.settled(4, steps=3, seconds=70)
    (gate := lab.traps / "gate").touch()
    left, reached = time.time(), run.all("step")[-1]["step"]
    send(pids(layout)[0], signal.SIGTERM)
    need(lambda: list(lab.traps.glob("building.*")), 20, "layers to change hands")
    time.sleep(1)
    if "control" not in sys.argv:
        send(boss(layout), signal.SIGKILL)
    time.sleep(7)  # A move of real layers takes longer than that. A successor needs about a second.
    gate.unlink()
    released = time.time()
    until(lambda: run.all("restored", left) or any(e["step"] > reached + 2 for e in run.all("step", released)), 45)
    evicted = len(run.all("evicted", left))
    if restored := run.all("restored", left):
        return (
            True,
            f"the run went back from step {reached} to step {restored[0]['step']}, with {evicted} workers evicted",
        )
    need(lambda: run.all("step", released), 1, "training to go on")
    return False, f"the run went on from step {reached}"


main(scenario)
