"""A store that is slow is not taken for one that is silent."""

import queue
import threading
import time
from contextlib import closing
from pathlib import Path

import pytest

from tests.harness import PATIENCE
from tests.servers import S3Server, eventually
from unbroken.saves.impatient import Impatient
from unbroken.saves.readers import MOST_READS, Readers
from unbroken.saves.s3 import S3Store
from unbroken.saves.store import StoreError, open_store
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
        with closing(Impatient(store, Readers(), 2.0)) as impatient:
            assert impatient.get("shard") == b"bits"
            s3.freeze()
            with pytest.raises(StoreError, match="has not answered"):
                impatient.get("shard")
        with closing(Impatient(store, Readers(), 10**6, halt)) as impatient, pytest.raises(InterruptedError):
            impatient.list("")


def test_tries_at_a_store_that_hangs_leave_only_so_many_threads(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with S3Server(tmp_path) as s3:
        s3.use(monkeypatch)
        store, readers = S3Store(s3.location("run"), silence_seconds=10**6), Readers()
        store.put("shard", b"bits")
        s3.freeze()
        before = threading.active_count()
        for _ in range(2 * MOST_READS):
            with closing(Impatient(store, readers, 0.05)) as impatient, pytest.raises(StoreError, match="not answered"):
                impatient.get("shard")
        eventually(lambda: threading.active_count() <= before + MOST_READS, "the watchdogs to end")
        s3.thaw()
        with closing(Impatient(store, readers, PATIENCE)) as impatient:
            assert impatient.get("shard") == b"bits"
