"""A store that is slow is not taken for one that is silent."""

import queue
import time
from contextlib import closing
from pathlib import Path

import pytest

from tests.harness import PATIENCE
from tests.servers import S3Server
from unbroken.saves.s3 import S3Store
from unbroken.saves.store import StoreError, open_store
from unbroken.saves.watchdog import Impatient, Watchdog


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


def test_a_read_that_would_hang_for_ever_ends_with_silence_or_a_halt(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def halt() -> None:
        raise InterruptedError

    with S3Server(tmp_path) as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        store = S3Store(s3.location("run"), silence_seconds=10**6)
        store.put("shard", b"bits")
        with closing(Impatient(store, 2.0, lambda: None)) as impatient:
            assert impatient.get("shard") == b"bits"
            s3.freeze()
            with pytest.raises(StoreError, match="has not answered"):
                impatient.get("shard")
        with closing(Impatient(store, 10**6, halt)) as impatient, pytest.raises(InterruptedError):
            impatient.list("")
