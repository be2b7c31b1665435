"""The documented alert on the age of the newest checkpoint also covers a run that has never saved."""

import re
import time

from unbroken import events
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
