"""A worker gives up a read of its data after a deadline, unless the store has proved to be that slow."""

import contextvars
import select
from collections.abc import Callable
from multiprocessing.connection import Pipe
from types import SimpleNamespace

import pytest

from unbroken.data import s3_objects
from unbroken.data.helper_process import Channel
from unbroken.data.s3_objects import S3Objects, StoredFile, read_deadline
from unbroken.errors import DataAway

DEADLINE = 5.0


class _Helpers:
    """Stands for the helper processes, and for the clock. No wait takes any time."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.ends: list[Channel] = []
        self.waited, self._objects = 0.0, S3Objects()
        self.on_wait: Callable[[], object] = lambda: None
        monkeypatch.setattr(s3_objects, "_start_reader", self._start)
        monkeypatch.setattr(s3_objects, "select", SimpleNamespace(poll=self._poller, POLLIN=select.POLLIN))

    def read(self) -> bytes:
        self.waited, context = 0.0, contextvars.copy_context()
        context.run(read_deadline.set, DEADLINE)
        return context.run(self._objects.read, StoredFile("s3://bucket/key", 1, "tag"), 0, 1)

    def answer(self, helper: int, seconds: float) -> None:
        self.ends[helper].send((b"x", "", False, seconds))

    def _start(self) -> Channel:
        ours, theirs = Pipe()
        self.ends.append(Channel(theirs))
        return Channel(ours)

    def _poller(self) -> object:
        def poll(milliseconds: float) -> object:
            self.waited += milliseconds / 1000
            self.on_wait()
            return real.poll(0)

        real = select.poll()
        return SimpleNamespace(register=real.register, poll=poll)


def test_another_helper_answers_for_one_that_is_frozen(monkeypatch: pytest.MonkeyPatch) -> None:
    helpers = _Helpers(monkeypatch)
    helpers.on_wait = lambda: len(helpers.ends) == 2 and helpers.answer(1, 0.01)
    assert helpers.read() == b"x" and helpers.waited < DEADLINE


def test_a_host_that_is_cut_off_holds_the_others_up_for_one_deadline(monkeypatch: pytest.MonkeyPatch) -> None:
    helpers = _Helpers(monkeypatch)
    for share in (1, *[0.2] * 10):
        with pytest.raises(DataAway):
            helpers.read()
        assert helpers.waited == pytest.approx(share * DEADLINE)
    helpers.on_wait = lambda: helpers.waited and helpers.answer(-1, 0.01)
    assert helpers.read() == b"x"


def test_a_store_that_is_slower_than_the_deadline_is_waited_for(monkeypatch: pytest.MonkeyPatch) -> None:
    helpers = _Helpers(monkeypatch)
    with pytest.raises(DataAway):
        helpers.read()
    helpers.answer(0, 3 * DEADLINE)
    helpers.on_wait = lambda: helpers.waited > 3 * DEADLINE and helpers.answer(0, 3 * DEADLINE)
    assert helpers.read() == b"x"
