"""A store that is slow is not taken for one that is silent."""

import queue
import threading
import time
from contextlib import closing
from pathlib import Path

import pytest

from tests.support.harness import PATIENCE
from tests.support.servers import S3Server, eventually
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.checkpoint.store.timeouts import MAX_READS, CancellableStore, ReadThreads, StoreWatchdog


def test_long_work_is_trouble_only_once_the_store_stops_answering(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with S3Server(tmp_path) as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        store, barks = open_store(s3.location("run")), queue.SimpleQueue[float]()
        with StoreWatchdog(store, 2.0, lambda _, silence: barks.put(silence)).watching():
            until = time.monotonic() + 5
            while time.monotonic() < until:
                store.put("large", bytes(1 << 20))
                time.sleep(0.1)
            assert barks.empty()
            s3.freeze()
            assert barks.get(timeout=PATIENCE) > 2.0


def test_a_read_that_would_hang_for_ever_ends_with_silence_or_a_quiesce(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def quiesce() -> None:
        raise InterruptedError

    with S3Server(tmp_path) as s3:
        for name, value in s3.env.items():
            monkeypatch.setenv(name, value)
        store = S3Store(s3.location("run"), silence_seconds=10**6)
        store.put("shard", b"bits")
        with closing(CancellableStore(store, ReadThreads(), 2.0)) as impatient:
            assert impatient.get("shard") == b"bits"
            s3.freeze()
            with pytest.raises(StoreError, match="has not answered"):
                impatient.get("shard")
        with (
            closing(CancellableStore(store, ReadThreads(), 10**6, quiesce)) as impatient,
            pytest.raises(InterruptedError),
        ):
            impatient.list("")


def test_attempts_at_a_store_that_hangs_leave_only_so_many_threads(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with S3Server(tmp_path) as s3:
        s3.use(monkeypatch)
        store, readers = S3Store(s3.location("run"), silence_seconds=10**6), ReadThreads()
        store.put("shard", b"bits")
        s3.freeze()
        before = threading.active_count()
        for _ in range(2 * MAX_READS):
            with (
                closing(CancellableStore(store, readers, 0.05)) as impatient,
                pytest.raises(StoreError, match="not answered"),
            ):
                impatient.get("shard")
        eventually(lambda: threading.active_count() <= before + MAX_READS, "the watchdogs to end")
        s3.thaw()
        with closing(CancellableStore(store, readers, PATIENCE)) as impatient:
            assert impatient.get("shard") == b"bits"
