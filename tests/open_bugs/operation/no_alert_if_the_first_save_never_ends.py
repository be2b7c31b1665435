"""The documented Prometheus alerts never fire for a run that has never managed to save.

Promise (docs/monitoring.md): two alerts, and `up`, "cover what needs a person". The one for saves is
`unbroken_save_age_seconds > 1800 and on() unbroken_state{state="training"} == 1`.
Trigger: from the start, the store takes the small files and no shard, as under a quota. Here that is a limit on the
size of a file.
What happens: the run trains on with no save, and its state is "training". unbroken_save_age_seconds is exported only
after a first save, so the alert has no series to fire on, however long that lasts.
What should happen: until the first save, the metric counts from the run's start.
"""

import re
import time

from common import NotSetUp, fetch, main

LIMIT = ("prlimit", f"--fsize={1 << 20}", "--")


def scenario(scene):
    scene.start_etcd()
    flags = ("--save-every", 5, "--set", "width=600")
    host = scene.join(*flags, prefix=LIMIT)
    url = host.wait_for("started")["dashboard"]
    host.wait_for("warning", lambda event: "Checkpoints are delayed" in event["message"])
    fetch(f"{url}metrics")
    time.sleep(10)
    metrics = fetch(f"{url}metrics")
    state = re.search(r'unbroken_state\{state="(\w+)"\} 1', metrics)
    if scene.saved() or not state:
        raise NotSetUp(f"saves {scene.saved()}, state {state}")
    age = re.search(r"^unbroken_save_age_seconds (\S+)", metrics, re.MULTILINE)
    covered = age or state[1] in ("paused", "stalled", "stale", "failed", "unknown")
    return not covered, f"step {host.last('step')}, no save, state {state[1]}, save age {age[1] if age else 'absent'}"


main(scenario)
