"""The documented alert on the age of the newest checkpoint also covers a run that has never saved, or went back."""

import re
import time
from pathlib import Path
from urllib.request import urlopen

from tests.support.checkpoint_runs import JOB
from tests.support.harness import Command, unbroken
from tests.support.servers import eventually
from unbroken import events
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.store import open_store
from unbroken.observe.dashboard.metrics import metrics
from unbroken.observe.dashboard.summary import Summary
from unbroken.observe.dashboard.view import view


def test_until_the_first_checkpoint_the_age_counts_from_the_start() -> None:
    summary, now = Summary(), time.time()

    def age() -> float:
        text = metrics(view("run", summary, None, 0.0, 0, "")).decode()
        return float(re.findall(r"^unbroken_save_age_seconds (\S+)", text, re.MULTILINE)[0])

    summary.totals.add(events.Started(now - 5000, "", 0, None, 10))
    summary.totals.add(events.Stepped(now - 10, 1, 1.0, 1.0, 1, "hash", 1.0))
    assert 4999 < age() < 6000
    summary.totals.add(events.Saved(now - 5, 1, "path"))
    assert age() < 1000


def test_the_metrics_of_a_live_run_forget_a_checkpoint_that_was_set_aside(tmp_path: Path) -> None:
    def metric(name: str) -> float:
        with urlopen(f"{url}metrics") as answer:
            found = re.search(rf"^unbroken_{name} (\S+)", answer.read().decode(), re.MULTILINE)
        return float(found[1]) if found else 0.0

    words = ("run", JOB, "--dir", tmp_path, "--json", "--set", "steps=400")
    unbroken(*words)
    again = ("--from-save", 0, "--save-every", 100, "--dashboard", "127.0.0.1:0")
    with Command(*words, *again, env={"KEEPSAKE_SECONDS": "0.005"}) as run:
        url = run.wait_for("started")["dashboard"]
        run.wait_for("step", lambda event: event["step"] >= 20)
        assert metric("saved_step") <= max(saved_steps(open_store(str(tmp_path))), default=0)
        saved = run.wait_for("saved")
        eventually(lambda: 100 <= metric("saved_step") < 400, "the new checkpoint", 3)
        assert 0 < metric("save_age_seconds") < time.time() - saved["time"] + 1
