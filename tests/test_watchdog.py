"""A store that is slow is not taken for one that is silent."""

import queue
import time
from pathlib import Path

import pytest

from tests.harness import PATIENCE
from tests.servers import S3Server
from unbroken.saves.store import open_store
from unbroken.saves.watchdog import Watchdog


def test_long_work_is_trouble_only_once_the_store_stops_answering(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with S3Server(tmp_path) as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        store, barks = open_store(s3.location("run")), queue.SimpleQueue[float]()
        with Watchdog(store, 2.0, lambda _, silence: barks.put(silence)).watching():
            until = time.monotonic() + 5
            while time.monotonic() < until:
                store.put("large", bytes(1 << 20))
                time.sleep(0.1)
            assert barks.empty()
            s3.freeze()
            assert barks.get(timeout=PATIENCE) > 2.0
