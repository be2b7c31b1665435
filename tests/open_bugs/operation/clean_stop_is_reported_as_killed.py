"""After a clean stop with a save, `status` can say that the run "was killed", and the dashboard turns red.

Promise (docs/monitoring.md, docs/checkpoints.md): a run that was stopped is shown as Stopped. "dead" and "Stale" are for one
that was killed or cannot reach its store, and raise the documented alert.
Trigger: SIGTERM to every process of a `run`, as Slurm and systemd send it, within a deadline of an election. The run's
etcd dies of it too, and comes back empty. This is a race, so the script makes up to 12 tries.
What happens: the save is made, but status.json is left at "paused", or at "training".
What should happen: `status` says "stopped".
"""

import json
from contextlib import suppress

import psutil
from common import main


def scenario(scene):
    for attempt in range(1, 13):
        scene.dir = scene.folder / f"run-{attempt}"
        run = scene.run("--workers", 3, "--save-every", "1h")
        run.wait_for("step", lambda event: event["step"] >= attempt % 4 + 1)
        for process in run.session():
            with suppress(psutil.Error):
                process.terminate()
        status, report = run.wait(30), json.loads(scene.command("status", scene.dir, "--json").stdout)
        if report["state"] != "stopped":
            return True, f"try {attempt}: exit {status}, saves {scene.saved()}, `status` says {report['state']}"
    return False, "`status` said stopped in all 12 tries"


main(scenario)
