"""A transfer that fills a thin link is not repeated, and one that hangs or trickles by itself is."""

import contextvars
import socket
import threading
import time
from collections.abc import Callable, Iterator

import pytest

from tests.simulation.store import Files
from tests.support.harness import PATIENCE
from tests.support.servers import eventually
from unbroken.checkpoint.store import sending
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.checkpoint.store.timeouts import RepeatingStore
from unbroken.comm.optional_work import Late, begin, note_progress

SHARD = bytes(16 << 20)
"""More than the kernel's buffers take."""
REPLY = b'HTTP/1.1 200 OK\r\nETag: "0"\r\nContent-Length: 0\r\n\r\n'
Accept = Callable[[], socket.socket]


@pytest.fixture
def accept(monkeypatch: pytest.MonkeyPatch) -> Iterator[Accept]:
    """The test plays the S3 server, one connection at a time."""
    with socket.socket() as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        server.bind(("127.0.0.1", 0))
        server.listen()
        server.settimeout(PATIENCE)
        monkeypatch.setattr(sending, "LOOK_SECONDS", 0.01)
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.getsockname()[1]}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "key")
        yield lambda: server.accept()[0]


def _take_the_upload(connection: socket.socket, is_slow: Callable[[], bool] = lambda: False) -> None:
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        head += connection.recv(1)
    left = len(SHARD)
    while left:
        piece = connection.recv(min(left, 1 << 14))
        assert piece
        left -= len(piece)
        time.sleep(0.02 if is_slow() else 0)
    connection.sendall(REPLY)


def test_an_upload_shows_its_progress(accept: Accept) -> None:
    upload = begin("upload", lambda _: S3Store("s3://bucket/run").put("a.safetensors", SHARD))
    with accept() as connection:
        _take_the_upload(connection, lambda: upload.pieces < 3)
        assert upload.outcome() is False and upload.pieces >= 3


def test_an_upload_that_the_server_stops_reading_is_repeated(accept: Accept, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("unbroken.checkpoint.store.timeouts._BYTES_PER_SECOND", 1 << 40)
    store = RepeatingStore(S3Store("s3://bucket/run", silence_seconds=10**4), 1.0, lambda *_: None)
    upload = begin("upload", lambda _: store.put("a.safetensors", SHARD))
    with accept() as hung:
        for _ in range(30):
            hung.recv(1 << 14)
            time.sleep(0.01)
        with accept() as second:
            _take_the_upload(second)
            assert upload.outcome() is True


class _Stepped(RepeatingStore):
    """Its requests get on only at its own polls, of which a time limit has twenty. So load changes nothing."""

    def __init__(self, repeat_speed: int) -> None:
        super().__init__(Files(), 0.1)
        self._repeat_speed, self._polls = repeat_speed, 0
        self._running: list[contextvars.Context] = []
        self._may_end = [threading.Event(), threading.Event()]

    def transfer(self, verb: str) -> tuple[int, bool]:
        """Returns the number of the copy that has won, and whether there was a repeat."""
        try:
            return self.ask(verb, "a", self._request)
        finally:
            for event in self._may_end:
                event.set()

    def _request(self) -> int:
        self._running.append(contextvars.copy_context())
        number = len(self._running) - 1
        assert self._may_end[number].wait(PATIENCE)
        return number

    def _while_waiting(self) -> None:
        """After five time limits the repeat ends, or the first copy if there is none, or if that was cancelled."""
        copies = 1 + self._threads.may_race.locked()
        eventually(lambda: len(self._running) >= copies, "the requests")
        self._polls, winner = self._polls + 1, len(self._running) - 1
        self._running[0].run(note_progress)
        try:
            for repeat in self._running[1:] * self._repeat_speed:
                repeat.run(note_progress)
        except Late:
            winner = 0
        if self._polls >= 100:
            self._may_end[winner].set()


def test_an_upload_that_gets_on_is_not_repeated() -> None:
    assert _Stepped(1).transfer("write") == (0, False)


@pytest.mark.parametrize(("repeat_speed", "winner"), [(1, 0), (10, 1)])
def test_the_repeat_of_a_read_that_gets_on_lasts_only_if_it_is_much_faster(repeat_speed: int, winner: int) -> None:
    assert _Stepped(repeat_speed).transfer("read") == (winner, True)
