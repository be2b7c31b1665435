"""A host that is told to stop while the store hangs takes more than twice --stop-timeout to exit.

Promise: --stop-timeout is the "seconds that a host takes, at most, to hand over or save when told to stop"
(docs/commands.md). Schedulers are told to stop a host "with SIGTERM and --stop-timeout to spare" (docs/cluster.md).
Trigger: `unbroken run --stop-timeout 10` gets SIGTERM, and the store hangs just as the last save is being sealed. To
stand in for that, the coordinator's write of the manifest does not return.
What happens: the host waits --stop-timeout for the hand-over, and then all of it again for its coordinator.
What should happen: it exits within --stop-timeout, and a moment.
"""

import os
import signal
import time

from common import main, need, until

TIMEOUT, SLACK = 10, 3
HOOK = """
import os, sys, time

def hang(event, arguments):
    if event in ("os.link", "os.rename") and str(arguments[1]).endswith("manifest.json"):
        open(os.path.join(os.environ["TRAPS"], "sealing"), "w").close()
        time.sleep(3600)

sys.addaudithook(hang)
"""


def scenario(lab):
    (lab.folder / "sitecustomize.py").write_text(HOOK)
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(lab.folder), os.environ.get("PYTHONPATH")]))
    run = lab.run(2, "--max-stages", 1, "--stop-timeout", TIMEOUT)
    run.settled(2)
    run.process.send_signal(signal.SIGTERM)
    told = time.time()
    until(lambda: run.status is not None, 10 * TIMEOUT)
    seconds, sealing = time.time() - told, (lab.traps / "sealing").exists()
    need(lambda: sealing, 0, "the write of a manifest")
    return (
        seconds > TIMEOUT + SLACK,
        f"it exited with {run.status} after {seconds:.1f} s, with --stop-timeout {TIMEOUT} (the seal hung: {sealing})",
    )


main(scenario)
