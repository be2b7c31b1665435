"""Both stores keep one contract, on a real directory and a real S3 server, and under faults."""

import errno
import os
import resource
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import pytest
from obstore.exceptions import BaseError, GenericError

from tests.simulation.store import Files
from tests.support.servers import S3Server
from unbroken.checkpoint.records.logs import history_log, read_terms
from unbroken.checkpoint.records.run import open_registered
from unbroken.checkpoint.store import NoRoom, Store, StoreError, open_store, temp_files
from unbroken.checkpoint.store.base import Owner
from unbroken.checkpoint.store.directory import DirectoryStore
from unbroken.checkpoint.store.probe import require_exclusive_create
from unbroken.checkpoint.store.refusals import Refusals
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.errors import Damaged, Refused
from unbroken.events import Restored


@pytest.fixture(scope="module")
def server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[S3Server]:
    with S3Server(tmp_path_factory.mktemp("s3")) as started:
        yield started


@pytest.fixture
def s3(server: S3Server, monkeypatch: pytest.MonkeyPatch) -> str:
    server.use(monkeypatch)
    return server.location(f"{secrets.token_hex(4)}/my run")


@pytest.fixture(params=["tmp_path", "s3"], ids=["directory", "s3"])
def store(request: pytest.FixtureRequest) -> Store:
    return open_store(str(request.getfixturevalue(request.param)), make=True)


def assert_every_call_raises(store: Store, kind: type[Exception], path: str = "a/b") -> str:
    """Returns everything that a log of the errors would show."""
    calls = [
        store.get,
        store.list,
        store.delete,
        partial(store.put, data=b"x"),
        partial(store.create, data=b"x"),
    ]
    with ThreadPoolExecutor(len(calls)) as threads:
        errors = [future.exception() for future in [threads.submit(call, path) for call in calls]]
    assert all(isinstance(error, kind) for error in errors), errors
    return "".join(line for error in errors for line in traceback.format_exception(error))


@pytest.mark.parametrize("path", ["a", "a/b/c.json", "a b/50% #1?+é"])
def test_an_objects_life(store: Store, path: str) -> None:
    assert store.get(path) is None
    assert store.create(path, b"first")
    assert not store.create(path, b"second")
    assert store.get(path) == b"first"
    store.put(path, b"")
    assert store.get(path) == b""
    assert store.list("") == [path]
    store.delete(path)
    store.delete(path)
    assert store.get(path) is None
    assert store.list("") == []


def test_a_list_is_of_one_folder_at_any_depth(store: Store) -> None:
    for path in ["saves/10/b", "saves/1/z/y", "saves/1/a", "other"]:
        store.put(path, b"x")
    assert store.list("saves") == ["saves/1/a", "saves/1/z/y", "saves/10/b"]
    assert store.list("saves/1") == store.list("saves/1/") == ["saves/1/a", "saves/1/z/y"]
    assert store.list("save") == []


def test_an_object_over_the_limit_is_damaged(store: Store) -> None:
    data = os.urandom(9 << 20)
    store.put("a/big", data)
    assert store.get("a/big", limit=len(data)) == data
    with pytest.raises(Damaged, match="a/big"):
        store.get("a/big", limit=len(data) - 1)


@pytest.mark.parametrize("path", ["/etc/passwd", "../x", "a/../../x", "a//b", "./a", "a\0b"])
def test_a_path_stays_inside(store: Store, path: str) -> None:
    assert_every_call_raises(store, Damaged, path)


def test_one_of_many_creators_wins(store: Store) -> None:
    values = [bytes([index]) * 50_000 for index in range(8)]

    def race(path: str) -> None:
        with ThreadPoolExecutor(len(values)) as threads:
            won = list(threads.map(partial(store.create, path), values))
        assert won.count(True) == 1
        assert store.get(path) == values[won.index(True)]

    with ThreadPoolExecutor(5) as rounds:  # At once, since SeaweedFS makes each loser wait a second.
        list(rounds.map(race, [f"race/{number}/manifest" for number in range(5)]))


def test_a_store_that_creates_a_file_twice_is_refused(store: Store, monkeypatch: pytest.MonkeyPatch) -> None:
    require_exclusive_create(store, "s3://runs/a")
    monkeypatch.setattr(store, "create", lambda path, data: store.put(path, data) or True)
    with pytest.raises(Refused, match="If-None-Match"):
        require_exclusive_create(store, "s3://runs/a")
    assert store.list("") == []


def test_a_file_system_without_hard_links_is_refused_by_name(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.ENOSYS, "Function not implemented")))
    with pytest.raises(Refused, match="no hard links"):
        require_exclusive_create(open_store(str(tmp_path)), str(tmp_path))


@pytest.mark.parametrize("name", ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION", "AWS_ENDPOINT_URL"])
def test_a_variable_with_a_line_break_is_refused_by_name(s3: str, monkeypatch: pytest.MonkeyPatch, name: str) -> None:
    monkeypatch.setenv(name, os.environ[name] + "\n")
    with pytest.raises(Refused, match=name):
        open_store(s3)


def test_a_host_without_keys_is_told_that_profiles_are_not_read(s3: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")  # Or the client would look for the host's role.
    with pytest.raises(StoreError, match=r"AccessDenied.*AWS_PROFILE.*export-credentials"):
        open_store(s3).get("a")


def test_a_large_object_goes_in_no_more_parts_than_s3_allows(s3: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.checkpoint.store.s3._MULTIPART_ABOVE", 1 << 20)
    monkeypatch.setattr("unbroken.checkpoint.store.s3._MAX_PARTS", 2)
    store, data = S3Store(s3), secrets.token_bytes((16 << 20) + 1)
    store.put("a", data)
    assert store.get("a") == data
    assert str(store._client().head("a")["e_tag"]).endswith('-2"')  # An ETag ends with the number of parts.


def test_a_panic_of_the_s3_client_is_an_error_of_the_store(s3: str, monkeypatch: pytest.MonkeyPatch) -> None:
    store = open_store(s3)  # It checks the variables now, and its client reads them at the first request.
    monkeypatch.setenv("AWS_ENDPOINT_URL", os.environ["AWS_ENDPOINT_URL"] + " ")
    with pytest.raises(StoreError, match="AWS_"):
        store.get("a")


def test_an_object_is_deleted_with_the_request_that_every_server_has(s3: str, monkeypatch: pytest.MonkeyPatch) -> None:
    class OnlyDeletes(BaseHTTPRequestHandler):
        def do_DELETE(self) -> None:
            self.send_response(204)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), OnlyDeletes) as lean:
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{lean.server_port}")
        threading.Thread(target=lean.handle_request, daemon=True).start()
        assert open_store(s3).delete("a") is None


def test_a_write_that_timed_out_and_lands_late_takes_nothing_from_a_log(tmp_path: Path) -> None:
    late = []

    class Slow(DirectoryStore):
        def put(self, path: str, data: bytes) -> None:
            if not late:
                late.append(partial(super().put, path, data))
                raise StoreError("It timed out.")
            super().put(path, data)

    store, events = Slow(str(tmp_path)), [Restored(0, step) for step in range(3)]
    log = history_log(store, 1)
    for event in events:
        log.append(event)
        with suppress(StoreError):
            log.flush()
    late[0]()
    assert read_terms(store) == [events]


def test_a_reader_never_sees_a_partial_object(store: Store) -> None:
    values = [bytes([index]) * 300_000 for index in range(20)]
    store.put("a", values[0])
    with ThreadPoolExecutor(2) as threads:
        writes = [threads.submit(store.put, "a", value) for value in values]
        while not all(write.done() for write in writes):
            assert store.get("a") in values
    assert not any(write.exception() for write in writes)


@pytest.mark.parametrize("location", ["", "gs://bucket", "s3://", "s3://key:secret@bucket", "s3://b/../x"])
def test_an_odd_location_is_refused(location: str) -> None:
    with pytest.raises(Refused):
        open_store(location, make=True)


def test_links_and_pipes_are_not_opened(tmp_path: Path) -> None:
    store = open_store(str(tmp_path / "run"), make=True)
    (tmp_path / "b").write_text("private")
    (tmp_path / "run/a").symlink_to(tmp_path)
    (tmp_path / "run/link").symlink_to(tmp_path / "b")
    os.mkfifo(tmp_path / "run/pipe")
    assert_every_call_raises(store, Damaged)
    for path in ["link", "pipe"]:
        with pytest.raises(Damaged, match=path):
            store.get(path)
    store.put("link", b"x")
    assert (tmp_path / "b").read_text() == "private"


def test_a_lost_root_is_an_error_until_it_is_back(tmp_path: Path) -> None:
    root = tmp_path / "deep/run"
    assert_every_call_raises(open_store(str(root)), StoreError)
    store = open_store(str(root), make=True)
    store.put("a/b", b"kept")
    root.rename(tmp_path / "away")
    assert str(root) in assert_every_call_raises(store, StoreError)
    root.mkdir()  # what an unmount leaves
    assert_every_call_raises(store, StoreError)
    root.rmdir()
    shutil.copytree(tmp_path / "away", root)
    assert store.get("a/b") == b"kept"


def test_a_write_that_runs_out_of_room_changes_nothing(tmp_path: Path) -> None:
    def little_room() -> None:
        resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))

    store = open_store(str(tmp_path))
    store.put("a", b"kept")
    script = "import sys, unbroken.checkpoint.store as s; s.open_store(sys.argv[1]).put('a', bytes(100_000))"
    command = [sys.executable, "-B", "-c", script, str(tmp_path)]
    writer = subprocess.run(command, preexec_fn=little_room, capture_output=True, text=True)
    assert "StoreError: Cannot write a" in writer.stderr
    assert store.get("a") == b"kept"
    assert [path.name for path in tmp_path.rglob("*") if path.is_file()] == ["a"]


STALLING_WRITER = """
import os, signal, sys
from unbroken.checkpoint.store import open_store
sys.addaudithook(lambda event, _: event == "os.rename" and signal.raise_signal(signal.SIGSTOP))
open_store(sys.argv[1]).put("x/y/z", b"late")
"""


def test_a_delete_clears_up_after_dead_writers_only(tmp_path: Path) -> None:
    store = open_store(str(tmp_path))
    with subprocess.Popen([sys.executable, "-B", "-c", STALLING_WRITER, str(tmp_path)]) as writer:
        try:
            assert os.WIFSTOPPED(os.waitpid(writer.pid, os.WUNTRACED)[1])
            assert store.list("") == []
            store.delete("other")
            assert len(os.listdir(tmp_path / temp_files.FOLDER)) == 1
        finally:
            writer.send_signal(signal.SIGKILL)
    store.delete("x/y/z")
    assert list(tmp_path.rglob("*")) == [tmp_path / temp_files.FOLDER]


def test_another_hosts_temporary_file_is_kept_until_it_is_old(tmp_path: Path) -> None:
    (tmp_path / temp_files.FOLDER).mkdir()
    for name in [24 * "1" + "@elsewhere", 24 * "0" + "@elsewhere"]:
        (tmp_path / temp_files.FOLDER / name).write_text("x")
    os.utime(tmp_path / temp_files.FOLDER / (24 * "0" + "@elsewhere"), (0, 0))
    open_store(str(tmp_path)).delete("other")
    assert os.listdir(tmp_path / temp_files.FOLDER) == [24 * "1" + "@elsewhere"]


def test_writers_outlast_the_removal_of_their_folders(tmp_path: Path) -> None:
    def churn(name: str) -> None:
        store, path = open_store(str(tmp_path)), f"a/b/{name}"
        for _ in range(100):
            assert store.create(path, b"x")
            assert path in store.list("a")
            store.delete(path)

    with ThreadPoolExecutor(3) as threads:
        list(threads.map(churn, "pqr"))


def test_a_missing_bucket_is_not_an_empty_one(s3: str) -> None:
    assert "s3://absent/run" in assert_every_call_raises(open_store("s3://absent/run"), StoreError)


def test_a_refusal_shows_no_secret(s3: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", secrets.token_hex(20))
    shown = assert_every_call_raises(open_store(s3), StoreError)
    assert s3 in shown
    assert os.environ["AWS_SECRET_ACCESS_KEY"] not in shown
    assert os.environ["AWS_ACCESS_KEY_ID"] not in shown


def test_a_stopped_server_is_an_error_until_it_is_back(server: S3Server, s3: str) -> None:
    store, data = open_store(s3), os.urandom(100_000)
    store.put("kept", data)
    server.stop()
    try:
        assert_every_call_raises(store, StoreError)
    finally:
        server.start()
    assert store.get("kept") == data


def test_a_frozen_server_is_an_error_until_it_thaws(server: S3Server, s3: str) -> None:
    open_store(s3).put("kept", b"x")
    server.freeze()
    try:
        assert_every_call_raises(S3Store(s3, silence_seconds=0.5), StoreError)
    finally:
        server.thaw()
    assert open_store(s3).get("kept") == b"x"


def test_a_server_that_answers_only_reads_is_called_full_and_not_silent(
    server: S3Server, s3: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A server with a full disk may leave writes without a reply. A proxy that drops them does the same."""

    def pump(source: socket.socket, target: socket.socket) -> None:
        dropping = False
        with source, suppress(OSError):
            while data := source.recv(1 << 16):
                if not (dropping := dropping or data.startswith(b"PUT ")):
                    target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def serve() -> None:
        host, _, port = server.endpoint.partition(":")
        with suppress(OSError):
            while ends := (listener.accept()[0], socket.create_connection((host, int(port)))):
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=pump, args=pair, daemon=True).start()

    monkeypatch.setattr(
        "unbroken.checkpoint.store.s3._PROBE_SECONDS", 60
    )  # So that a busy machine cannot fail the read.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{listener.getsockname()[1]}")
        store, kinds = S3Store(s3, silence_seconds=3), list[type]()
        while NoRoom not in kinds and len(kinds) < 8:
            with pytest.raises(StoreError, match=r"answers reads, but did not take this write.*it is full") as error:
                store.put("shard", b"x")
            kinds.append(error.type)
        assert (kinds[0], kinds[-1]) == (StoreError, NoRoom), "it is full only if writes keep failing"
        listener.shutdown(socket.SHUT_RDWR)
    with pytest.raises(StoreError, match="does not answer"):
        S3Store(s3).put("shard", b"x")


@pytest.mark.parametrize("kind", ["tmp_path", "s3"])
def test_a_run_changes_nothing_in_a_store_that_has_become_another_s(kind: str, request: pytest.FixtureRequest) -> None:
    """The directory is emptied in place, so it keeps its inode."""
    location = str(request.getfixturevalue(kind))
    plain, ours = open_store(location, make=True), open_registered(location, "ours")
    plain.put("run.json", record := b'{"id": "ours", "job": "%s"}' % (b"x" * 10_000))
    ours.put("a/b", b"1")
    for other, words in ((None, "has no run.json"), (b'{"id": "theirs"}', "holds another run")):
        plain.put("run.json", other) if other else plain.delete("run.json")
        writes = partial(ours.put, "a/b", b"2"), partial(ours.create, "a/c", b"2"), partial(ours.delete, "a/b")
        for call in (*writes, partial(ours.list, "a")):
            with pytest.raises(StoreError, match=words):
                call()
    plain.put("run.json", record)
    assert ours.list("a") == ["a/b"] and ours.get("a/b") == b"1"


def test_a_request_that_s3_s_client_repeated_takes_nothing_out_of_a_log(monkeypatch: pytest.MonkeyPatch) -> None:
    """A gateway answers the first write with 504, and the server behind it carries that write out last."""
    files, held = Files(), list[tuple[str, bytes]]()

    class Gateway(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            write = self.path.removeprefix("/bucket/"), self.rfile.read(int(self.headers["content-length"]))
            self.send_response_only(200 if held else 504)
            files.put(*write) if held else held.append(write)
            for header in (("ETag", "0"), ("Content-Length", "0"), ("Connection", "close")):
                self.send_header(*header)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Gateway) as gateway:
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{gateway.server_port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "key")
        log, events = history_log(S3Store("s3://bucket", silence_seconds=600), 1), [Restored(0, n) for n in range(3)]
        for event in events:
            log.append(event)
            log.flush()
        gateway.shutdown()
    files.put(*held[0])
    assert read_terms(files) == [events]


def test_a_small_shard_is_stored_although_the_server_takes_longer_than_for_any_other_request(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    files = Files()

    class BusyServer(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            files.put(self.path.removeprefix("/bucket/"), self.rfile.read(int(self.headers["content-length"])))
            time.sleep(1.5)
            self.send_response_only(200)
            for header in (("ETag", "0"), ("Content-Length", "0")):
                self.send_header(*header)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), BusyServer) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "key")
        S3Store("s3://bucket", silence_seconds=1).put("saves/0.safetensors", b"x")
    assert files.data == {"saves/0.safetensors": b"x"}


@pytest.mark.parametrize("conditions", ["honoured", "refused"])
def test_a_write_that_a_gateway_applies_again_takes_nothing_out_of_a_log(
    s3: str, conditions: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each request is acknowledged, and sent to the server once more at the end, newest first."""
    store, requests = S3Store(s3), list[Callable[[], object]]()
    client = store._client()

    def put(path: str, data: bytes, **options: Any) -> object:
        if conditions == "refused" and isinstance(options.get("mode"), dict):
            raise GenericError("<Code>NotImplemented</Code>")
        requests.append(partial(client.put, path, data, **options))
        return requests[-1]()

    monkeypatch.setattr(store, "_client", lambda *_, **__: SimpleNamespace(put=put))
    log, events = history_log(store, 1), [Restored(0, n) for n in range(9)]
    for event in events:
        log.append(event)
        log.flush()
    for request in reversed(requests) if conditions == "honoured" else ():
        with suppress(BaseError):
            request()
    assert read_terms(open_store(s3)) == [events]
    assert len(open_store(s3).list("history")) == (1 if conditions == "honoured" else 2)


def test_a_write_that_its_own_repeat_overtook_leaves_logs_protected(s3: str, monkeypatch: pytest.MonkeyPatch) -> None:
    store, modes = S3Store(s3), list[object]()
    client = store._client()

    def put(path: str, data: bytes, **options: Any) -> object:
        modes.append(options.get("mode"))
        if len(modes) == 2:
            store.put(path, data)
        return client.put(path, data, **options)

    monkeypatch.setattr(store, "_client", lambda *_, **__: SimpleNamespace(put=put, head=client.head))
    log = history_log(store, 1)
    for number in range(4):
        log.append(Restored(0, number))
        log.flush()
    assert isinstance(modes[-1], dict)


@pytest.mark.parametrize(("fault", "times", "compares"), [("doubled", 5, True), ("412", 1, True), ("412", 5, False)])
def test_only_a_server_that_keeps_failing_true_comparisons_is_spared_them(
    s3: str, monkeypatch: pytest.MonkeyPatch, fault: str, times: int, compares: bool
) -> None:
    """A gateway that sends a write twice passes on the second answer, a 412."""
    store, modes = S3Store(s3), list[object]()
    client = store._client()

    def put(path: str, data: bytes, **options: Any) -> object:
        modes.append(mode := options.get("mode"))
        if isinstance(mode, dict) and sum(isinstance(one, dict) for one in modes) <= times:
            if fault == "412":
                raise GenericError("<Code>PreconditionFailed</Code>")
            client.put(path, data, **options)
        return client.put(path, data, **options)

    monkeypatch.setattr(store, "_client", lambda *_, **__: SimpleNamespace(put=put, head=client.head))
    log, events = history_log(store, 1), [Restored(0, number) for number in range(14)]
    for event in events:
        log.append(event)
        log.flush()
    assert isinstance(modes[-1], dict) == compares and read_terms(open_store(s3)) == [events]


def test_a_few_vague_errors_neither_make_a_store_full_nor_excuse_it_from_the_check(
    s3: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def put(*_: object, **__: object) -> None:
        raise GenericError("<Code>InternalError</Code>")

    client = (store := S3Store(s3))._client()
    monkeypatch.setattr(store, "_client", lambda *_, **__: SimpleNamespace(put=put, delete=client.delete))
    for _ in range(2):
        with pytest.raises(StoreError) as error:
            require_exclusive_create(store, s3)
        assert error.type is StoreError


@pytest.mark.parametrize(
    ("seconds", "accepted", "is_full"),
    [((0, 12), 0, False), ((0, 4, 8), 0, False), ((0, 6, 12), 100, False), ((0, 6, 12), 1, True)],
)
def test_a_store_is_full_only_while_it_refuses_without_a_break(
    seconds: tuple[int, ...], accepted: int, is_full: bool
) -> None:
    refusals = Refusals(iter(seconds).__next__)
    for _ in seconds[:-1]:
        assert not refusals.refused(size=100)
        refusals.accepted(accepted)
    assert refusals.refused(size=100) == is_full


@pytest.mark.parametrize("has_trained", [False, True])
def test_a_store_without_room_for_a_new_file_is_checked_too(has_trained: bool) -> None:
    class Unfit(Files):
        def create(self, path: str, data: bytes) -> bool:
            if path not in self.data:
                raise NoRoom("full")
            return True

    (store := Unfit()).data = {"arithmetic.json": b"{}"} if has_trained else {}
    with pytest.raises(Refused if has_trained else NoRoom):
        require_exclusive_create(store, "s3://bucket/run")


def test_a_sweep_spares_files_that_no_store_wrote(tmp_path: Path) -> None:
    (store := open_store(str(tmp_path))).put("a", b"")
    for name in (names := ["logo@2x.png", "paper.txt"]):
        (path := tmp_path / temp_files.FOLDER / name).write_text("mine")
        os.utime(path, (0, 0))
    store.delete("a")
    assert sorted(os.listdir(tmp_path / temp_files.FOLDER)) == names


def test_s3_notices_every_change_of_the_record_that_it_remembers(s3: str) -> None:
    plain, owned = open_store(s3), open_store(s3, owner=Owner("run.json", "ours"))
    for record, error in (b'"them"', "another run"), (None, "has no run.json"):
        plain.put("run.json", b'"ours"')
        owned.put("a", b"1")
        owned.put("a", b"2")
        if record:
            plain.put("run.json", record)
        else:
            plain.delete("run.json")
        for _ in range(2):
            with pytest.raises(StoreError, match=error):
                owned.put("a", b"3")
        assert plain.get("a") == b"2"
