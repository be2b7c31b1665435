"""`run` crashes with a traceback, and without a save, if its etcd dies after TMPDIR was cleaned.

Promise (docs/failures.md): "The etcd of `unbroken run` dies. `run` starts another." Training goes on without etcd.
Trigger: old folders in TMPDIR are removed during a long run. That alone does no harm. Later etcd dies.
What happens: the host opens etcd's log in the folder that has gone, and exits with FileNotFoundError and status 1.
What should happen: it makes the folder again, or trains on without etcd.
"""

import shutil

import psutil
from common import NotSetUp, main, until


def scenario(scene):
    run = scene.run("--save-every", "1h")
    run.wait_for("step", lambda event: event["step"] >= 20)
    for folder in (scene.folder / "tmp").iterdir():
        shutil.rmtree(folder, ignore_errors=True)
    if not (servers := [child for child in psutil.Process(run.pid).children(recursive=True) if child.name() == "etcd"]):
        raise NotSetUp("the run has no etcd among its processes")
    for child in servers:
        child.kill()
    until(lambda: run.status is not None, 10)
    return (
        run.status is not None,
        f"status {run.status} at step {run.last('step')}, saves {scene.saved()} {run.last_error}",
    )


main(scenario)
