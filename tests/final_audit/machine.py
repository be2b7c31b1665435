"""One machine of the audit. Start it on each, and again after each loss of power: promises.md says how."""

import json
import os
import socket
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable

from . import watch
from .script import draw
from .service import POLITE, Service
from .setting import Setting, from_environment
from .strike import strike


def background(setting: Setting, work: Callable, *arguments: object) -> threading.Thread:
    def guarded() -> None:
        try:
            work(*arguments)
        except Exception:
            setting.write("trouble", message=traceback.format_exc()[-600:])

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def tick(service: Service, end: float) -> None:
    """Leaves the time, so that a loss of power can be dated, and slows the job when it is ahead of the script."""
    setting = service.setting
    while True:
        ahead = service.step - setting.steps * (setting.now() - 20) / (end - 10)
        for name, value in ("alive", setting.now()), ("pace", min(0.05, max(0.004, ahead / 1000))):
            (setting.out / "next").write_text(f"{value:.3f}")
            (setting.out / "next").replace(setting.out / name)
        time.sleep(0.1)


def boot(setting: Setting) -> None:
    alive, own, old = setting.out / "alive", setting.disk / "own", setting.disk / "old"
    (setting.disk / "filler").unlink(missing_ok=True)
    if not alive.exists():
        setting.write("boot", role=setting.role, steps=setting.steps, seed=setting.seed, flags=setting.flags)
        return
    end = round(setting.now(), 2)
    setting.write("fault", what="power", t=round(float(alive.read_text()), 2), end=end)
    if not old.exists():
        subprocess.run(["cp", "-a", own, old], check=True)
    if setting.role == "alone":  # What the disk kept, before anything can mend it.
        watch.ask(setting, "verify", "verify", setting.directory)


def has_finished(setting: Setting) -> bool:
    rows = map(json.loads, (setting.out / "tape").read_text().splitlines(keepends=True)[-300:-1])
    return any(
        row.get("label") == "status" and not row["status"] and row["said"][0]["state"] == "finished" for row in rows
    )


def main() -> None:
    setting = from_environment()
    assert socket.gethostname() == setting.name, "Events name hosts by their host names, so AUDIT_NAME must be that."
    os.nice(-10)
    boot(setting)
    service, (faults, end) = Service(setting), draw(setting)
    setting.wait(-10 if setting.role in ("etcd", "store") else 0)
    background(setting, tick, service, end)
    running = background(setting, service.keep_running)
    for fault in faults:
        if fault.at > setting.now() and setting.name in fault.names:
            background(setting, strike, fault, service)
    if setting.role == "host":
        hog = f"import time\nwhile time.monotonic() < {setting.origin + end}: pass"
        subprocess.Popen([*POLITE, sys.executable, "-c", hog])
    if setting.role == "store":
        reference = background(setting, watch.reference, setting)
        background(setting, lambda: (setting.wait(30), watch.strangers(setting)))
    if setting.role in ("store", "alone"):
        background(setting, watch.list_saves, setting)
        while running.is_alive() and setting.now() < end + 150 and not has_finished(setting):
            time.sleep(3)
            watch.read_run(setting)
        reference.join() if setting.role == "store" else watch.reference(setting)
        watch.at_the_end(setting)
    else:
        running.join(end + 150 - setting.now())
    setting.write("done")
    setting.wait(end + 150 if setting.role == "store" else 0)  # Hosts that start late still need the store.
    service.down_until = end + 999
    service.kill()


if __name__ == "__main__":
    main()
