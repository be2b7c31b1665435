"""A store that is slow is not taken for one that is silent."""

import itertools
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from tests.support.harness import PATIENCE
from tests.support.servers import S3Server, eventually
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.checkpoint.store.timeouts import MAX_READS, CancellableStore, ReadThreads, RepeatingStore, StoreWatchdog
from unbroken.comm.optional_work import Late, note_progress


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


def test_reads_that_get_on_are_not_given_up_and_their_repeats_are_cancelled(tmp_path: Path) -> None:
    """Each takes ten times its limit. The repeat never ends by itself."""

    def read(path: str) -> str:
        is_a_repeat = path in begun
        begun.append(path)
        try:
            for _ in itertools.count() if is_a_repeat else range(500):
                note_progress()
                time.sleep(0.01)
        except Late:
            cancelled.append(path)
        return path

    begun, cancelled, store = [], [], RepeatingStore(open_store(str(tmp_path)), 0.5, threads=ReadThreads())
    with ThreadPoolExecutor(4) as readers:
        answers = list(readers.map(lambda path: store.ask("read", path, partial(read, path))[0], "abcd"))
    assert answers == list("abcd") and len(begun) > 4
    eventually(lambda: sorted(cancelled) == sorted(begun[4:]), "the repeats to be cancelled")
