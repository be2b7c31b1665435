"""Which of a host's checkers gets a sample."""

import os
import socket
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack

import msgspec
import pytest
import zmq

from unbroken.agent.checking.spot_checks.dispatcher import CheckDispatcher
from unbroken.agent.processes.fork_client import Child
from unbroken.comm.sample_files import new_file
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import encode
from unbroken.comm.spot_checks import SpotCheck, SpotCheckResult, receive_with_file, send_with_file
from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.job_file import JobFile
from unbroken.plan.layout import LayoutConfig

SECONDS = (1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 5.0)


class Host:
    """A real dispatcher, which may have three checkers. The test speaks for them and for one worker."""

    def __init__(self, stack: ExitStack) -> None:
        self._stack, self._links = stack, list[socket.socket]()
        self._worker = self._child()
        settings = Settings(JobFile("", (), Arithmetic()), "", 6, LayoutConfig(), 1 << 30, 5.0, Cadence(), "zeromq")
        self._dispatcher = CheckDispatcher(self._child, zmq.Poller(), settings, pytest.fail)

    def _child(self, gpu: int = 0) -> Child:
        ours, theirs = map(self._stack.enter_context, socket.socketpair(type=socket.SOCK_SEQPACKET))
        theirs.setblocking(False)
        self._links.append(theirs)
        process = self._stack.enter_context(subprocess.Popen(["sleep", "600"]))
        self._stack.callback(process.kill)
        return Child(process.pid, ours)

    def step(self, layers: list[int], answers: bool = True) -> dict[int, list[int]]:
        """Submits an early sample of each layer. Returns the layers that each checker has got."""
        got = defaultdict(list)
        for layer in layers:
            check = SpotCheck(layer, 1, seal_at=1, layer=layer, seconds=SECONDS[layer])
            file = new_file()
            assert send_with_file(self._links[0], check, file)
            os.close(file)
            self._dispatcher.tend(0.0, [self._worker], [self._worker.link.fileno()])
        for checker, link in enumerate(self._links[1:]):
            while (received := receive_with_file(link))[1] is not None:
                os.close(received[1])
                got[checker].append(msgspec.msgpack.decode(received[0], type=SpotCheck).id)
                if answers:
                    link.send(encode(SpotCheckResult(got[checker][-1])))
        self._dispatcher.tend(0.0, [self._worker], ())
        return {checker: sorted(own) for checker, own in got.items()}


@pytest.fixture
def host(monkeypatch: pytest.MonkeyPatch) -> Iterator[Host]:
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(6)))
    with ExitStack() as stack:
        yield Host(stack)


def test_layers_stay_with_their_checkers_and_a_slow_one_gets_its_own(host: Host) -> None:
    layers = list(range(len(SECONDS)))
    for order in (layers, layers):
        host.step(order)
    settled = host.step(layers)
    assert sorted(map(len, settled.values())) == [1, 3, 3] and [6] in settled.values()
    assert host.step(layers[::-1]) == settled


def test_a_layer_leaves_a_checker_that_does_not_answer(host: Host) -> None:
    assert host.step([0] * 4, answers=False) == {0: [0, 0, 0], 1: [0]}
