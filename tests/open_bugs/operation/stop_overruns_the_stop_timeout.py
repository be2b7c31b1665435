"""A host that is told to stop takes up to twice --stop-timeout.

Promise (docs/commands.md): --stop-timeout is the "seconds that a host takes, at most, to hand over or save when told to
stop". docs/checkpoints.md: after that "the host warns and leaves". Schedulers' grace periods are set by it.
Trigger: SIGTERM to `run --stop-timeout 20 --deadline 30` while the store is away, so that the save cannot be made.
What happens: after --stop-timeout the host warns. Then it waits for its coordinator, for a deadline or a second
--stop-timeout, whichever is less.
What should happen: it has gone within --stop-timeout and a few seconds.
"""

import signal
import time

from common import main

TIMEOUT = 20


def scenario(scene):
    run = scene.run("--workers", 2, "--save-every", "1h", "--stop-timeout", TIMEOUT, "--deadline", 30)
    run.wait_for("step", lambda event: event["step"] >= 10)
    scene.dir.rename(scene.folder / "away")  # As when a mount goes away.
    began = time.monotonic()
    run.process.send_signal(signal.SIGTERM)
    status = run.wait(100)
    took = time.monotonic() - began
    return took > TIMEOUT + 8, f"with --stop-timeout {TIMEOUT}, the host took {took:.1f} s to exit with {status}"


main(scenario)
