"""A group gives exact results, and frees itself whenever and however its other members go."""

import multiprocessing
import os
import signal
import socket
import struct
import time
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import wait
from contextlib import ExitStack
from multiprocessing.connection import Connection
from pathlib import Path
from queue import SimpleQueue
from typing import Any

import psutil
import pytest
import torch

from unbroken.comm.distributed.gloo_port import GlooPort
from unbroken.comm.distributed.group import Group, GroupFailed

LONG = 3600.0  # A test that waits for this patience to run out fails by pytest's timeout instead.
NOTICE = 48  # Bytes in each of Gloo's notices.
# The pytest process may have threads of its own, so members come from one that has only imported torch.
PROCESSES = multiprocessing.get_context("forkserver")
PROCESSES.set_forkserver_preload(["torch"])


def footprint() -> tuple[int, int]:
    return psutil.Process().num_threads(), psutil.Process().num_fds()


class Member:
    """Lives in its own process, and does what the test tells it."""

    def __init__(self) -> None:
        torch.set_num_threads(1)
        self.idle = footprint()
        self.held: list[weakref.ref[torch.Tensor]] = []

    def open(self, rank: int, size: int, patience: float) -> tuple[str, bytes]:
        published: SimpleQueue[tuple[str, bytes]] = SimpleQueue()
        self.group = Group(rank, size, "127.0.0.1", lambda key, value: published.put((key, value)), patience)
        self.pending = self.group.formed()
        return published.get()

    def learn(self, entries: list[tuple[str, bytes]]) -> None:
        for key, value in entries:
            self.group.learn(key, value)

    def go_deaf(self, port: GlooPort) -> None:
        port.seal()

    def enter(self, values: list[int]) -> None:
        """Begins to sum `values` over the group: every member sends them to every other."""
        size = self.group._size
        self.tensors = torch.zeros(size * len(values), dtype=torch.int64), torch.tensor(values * size)
        self.held += map(weakref.ref, self.tensors)
        self.pending = self.group.all_to_all(
            self.tensors[0], [len(values)] * size, self.tensors[1], [len(values)] * size
        )

    def swap_much(self, written: int) -> None:
        """Begins to swap more than a connection holds. Returns once it has written more than so many bytes."""
        before, elements = psutil.Process().io_counters().write_chars, 1 << 22
        self.pending = self.group.all_to_all(
            torch.zeros(2 * elements), [elements] * 2, torch.zeros(2 * elements), [elements] * 2
        )
        while psutil.Process().io_counters().write_chars <= before + written:
            time.sleep(0.01)

    def walk_away(self) -> None:
        self.group.close()

    def rest(self) -> None:
        """Returns once the group has only two threads, as Gloo alone has."""
        while footprint()[0] > self.idle[0] + 2:
            time.sleep(0.01)

    def failed(self) -> bool:
        while not wait([self.pending], 0.01).done:
            self.group.check_timeout()
        return isinstance(self.pending.exception(), GroupFailed)

    def results(self) -> list[list[int]]:
        self.pending.result()
        return [self.tensors[0].view(self.group._size, -1).sum(0).tolist()]

    def close(self) -> None:
        """Returns once nothing is left of the group."""
        self.group.close()
        self.__dict__.pop("tensors", None)
        while footprint() != self.idle or any(ref() is not None for ref in self.held):
            time.sleep(0.01)


def serve(line: Connection, output: str, kind: type[Member]) -> None:
    for descriptor in (1, 2):
        os.dup2(os.open(output, os.O_WRONLY | os.O_APPEND | os.O_CREAT), descriptor)
    member = kind()
    while True:
        name, arguments = line.recv()
        line.send(getattr(member, name)(*arguments))


class Remote:
    def __init__(self, output: str, kind: type[Member] = Member) -> None:
        self.line, theirs = PROCESSES.Pipe()
        self.process = PROCESSES.Process(target=serve, args=(theirs, output, kind), daemon=True)
        self.process.start()
        theirs.close()

    def __getattr__(self, name: str) -> Callable[..., Any]:
        def call(*arguments: object) -> object:
            self.line.send((name, arguments))
            return self.line.recv()

        return call

    def send_signal(self, fault: signal.Signals) -> None:
        os.kill(self.process.pid, fault)
        if fault == signal.SIGKILL:
            self.process.join()
        while fault == signal.SIGSTOP and psutil.Process(self.process.pid).status() != psutil.STATUS_STOPPED:
            time.sleep(0.01)


@pytest.fixture
def members(tmp_path: Path) -> Iterator[list[Remote]]:
    output = tmp_path / "output"
    output.touch()
    remotes = [Remote(str(output)) for _ in range(3)]
    yield remotes
    for remote in remotes:
        remote.process.kill()
        remote.process.join()
    assert output.read_text() == ""


def open_all(members: list[Remote], patience: float = LONG) -> list[tuple[str, bytes]]:
    return [member.open(rank, len(members), patience) for rank, member in enumerate(members)]


def form(members: list[Remote], entries: list[tuple[str, bytes]]) -> None:
    for member in members:
        member.learn(entries)
    assert not any(member.failed() for member in members)


def check_all_reduce(members: list[Remote]) -> None:
    rows = [[2**60 + rank, -rank - 1, rank] for rank in range(len(members))]
    for member, row in zip(members, rows, strict=True):
        member.enter(row)
    columns = list(zip(*rows, strict=True))
    for member in members:
        assert member.results() == [list(map(sum, columns))]


def test_sums_are_exact_in_one_group_after_another(members: list[Remote]) -> None:
    for size in (3, 1, 2):
        form(members[:size], open_all(members[:size]))
        check_all_reduce(members[:size])
        check_all_reduce(members[:size])
        for member in members[:size]:
            member.rest()
            member.close()
            member.enter([1])
            assert member.failed()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("moment", ["unheard", "connecting", "reducing"])
def test_survivors_walk_away_and_form_again(members: list[Remote], fault: signal.Signals, moment: str) -> None:
    entries = open_all(members)
    # The member on the middle port is dialled by one survivor and awaited by the other.
    order = sorted(range(3), key=lambda rank: socket.htons(GlooPort.parse(entries[rank][1]).address[1]))
    survivors = [members[order[0]], members[order[2]]]
    if moment == "reducing":
        form(members, entries)
    members[order[1]].send_signal(fault)
    for member in survivors:
        member.learn([] if moment == "unheard" else entries)
        member.enter([1, 2, 3])
    for member in survivors:
        member.close()
        assert member.failed()
    form(survivors, open_all(survivors))
    check_all_reduce(survivors)


def test_close_ends_a_dial_that_is_never_answered(members: list[Remote]) -> None:
    entries = open_all(members[:2])
    ports = [GlooPort.parse(value) for _, value in entries]
    silent, dialler = sorted(range(2), key=lambda rank: socket.htons(ports[rank].address[1]))
    members[silent].go_deaf(ports[silent])
    members[dialler].learn(entries)
    process = psutil.Process(members[dialler].process.pid)
    while not any(line.status == psutil.CONN_SYN_SENT for line in process.net_connections()):
        time.sleep(0.01)
    members[dialler].close()


def half_sent(members: list[Remote], patience: float) -> Remote:
    """A member that has sent half a message to a frozen one. Nothing but `patience` ends Gloo's wait for the rest."""
    frozen, sender = members[:2]
    form([frozen, sender], [frozen.open(0, 2, LONG), sender.open(1, 2, patience)])
    frozen.swap_much(NOTICE)  # It has offered its half, and asked for the other.
    frozen.send_signal(signal.SIGSTOP)
    sender.swap_much(10_000)
    return sender


def test_no_extra_thread_waits_for_a_half_sent_message(members: list[Remote]) -> None:
    sender = half_sent(members, LONG)
    sender.walk_away()
    assert sender.failed()
    sender.rest()


def test_patience_frees_a_group_that_was_left_with_a_half_sent_message(members: list[Remote]) -> None:
    half_sent(members, patience=5).close()


def test_forming_takes_no_more_threads_than_a_formed_group(members: list[Remote]) -> None:
    members[0].open(0, 2, LONG)
    members[0].rest()


def test_patience_ends_forming(members: list[Remote]) -> None:
    members[0].open(0, 2, 0.2)
    assert members[0].failed()
    members[0].close()


def test_patience_ends_a_collective(members: list[Remote]) -> None:
    form(members, open_all(members, patience=5))
    members[0].enter([1])
    assert members[0].failed()
    members[0].close()


def test_junk_is_harmless_in_forming_and_shut_out_afterwards(members: list[Remote]) -> None:
    entries = open_all(members)
    addresses = [GlooPort.parse(value).address for _, value in entries]
    small_numbers = [struct.pack("q", number) * 64 for number in range(3)]
    with ExitStack() as lines:
        for address in addresses:
            for junk in [b"", b"ab", b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 4096, *small_numbers]:
                lines.enter_context(socket.create_connection(address)).sendall(junk)
        form(members, entries)
        with pytest.raises(TimeoutError):
            socket.create_connection(addresses[0], timeout=0.2)
        check_all_reduce(members)
        for member in members:
            member.close()
