"""The hosts of a run under chaos, with their etcd and their network, and the things that can be done to them."""

import os
import secrets
import selectors
import signal
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass

import msgspec

from unbroken.chaos.faults import Direction
from unbroken.chaos.launcher import Launch, Launcher
from unbroken.chaos.network import Network
from unbroken.chaos.slowdowns import SLICE, Slowdowns
from unbroken.events import Event
from unbroken.host.etcd_server import EtcdServer
from unbroken.host.linux import adopt_orphans
from unbroken.host.rota import Rota
from unbroken.wire.settings import Settings


@dataclass
class _Host:
    pid: int
    output: int
    unread: bytes = b""


class Fleet:
    """Use it from the main thread. What it starts ends when `held` closes, or when we are killed."""

    def __init__(self, settings: Settings, most: int, cuts: bool, cold: bool, errors: int, held: ExitStack) -> None:
        """`most` is how many hosts there will ever be."""
        adopt_orphans()
        self._launcher = Launcher(settings.job.arithmetic, errors)
        held.callback(self._launcher.close)
        self._network = held.enter_context(Network(most + 1)) if cuts else None
        network = self._network
        self._etcd = EtcdServer(network.address(most), network.prefix(most)) if network else EtcdServer()
        held.callback(self._etcd.stop)
        self._settings = msgspec.structs.replace(settings, etcd=self._etcd.endpoint)
        self._most, self._cold, self._token = most, cold, secrets.token_urlsafe(32)
        self._hosts: dict[int, _Host] = {}
        self._selector = held.enter_context(selectors.DefaultSelector())
        self._slowdowns, self._rota = Slowdowns(self._throttle), Rota()
        held.callback(lambda: self.kill(self.running))

    @property
    def running(self) -> list[int]:
        return sorted(self._hosts)

    def host_of(self, pid: int) -> int | None:
        with suppress(ProcessLookupError):
            group = os.getpgid(pid)
            return next((number for number, host in self._hosts.items() if host.pid == group), None)
        return None

    def start(self, number: int) -> None:
        self._etcd.revive()
        holder = self._network.holder(number) if self._network else None
        ours, theirs = os.pipe()
        os.set_blocking(ours, False)
        try:
            pid = self._launcher.start(Launch(self._settings, self._token, holder, self._cold), theirs)
        finally:
            os.close(theirs)
        self._hosts[number] = _Host(pid, ours)
        self._selector.register(ours, selectors.EVENT_READ, number)

    def listen(self, seconds: float) -> Iterator[tuple[int, Event]]:
        """What each host has printed since the last call."""
        for key, _ in self._selector.select(seconds):
            host = self._hosts[key.data]
            *lines, host.unread = (host.unread + os.read(host.output, 1 << 20)).split(b"\n")
            yield from ((key.data, msgspec.json.decode(line, type=Event)) for line in lines)

    def exited(self) -> dict[int, int]:
        """The exit statuses of hosts that have ended by themselves. Listen once more, then `kill` them."""
        flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
        ended = {number: os.waitid(os.P_PID, host.pid, flags) for number, host in self._hosts.items()}
        return {n: e.si_status if e.si_code == os.CLD_EXITED else -e.si_status for n, e in ended.items() if e}

    def signal(self, numbers: Sequence[int], number: int) -> None:
        """To every process of these hosts."""
        for host in (self._hosts[n] for n in numbers if n in self._hosts):
            with suppress(ProcessLookupError):
                os.killpg(host.pid, number)

    def ask_to_leave(self, number: int) -> None:
        os.kill(self._hosts[number].pid, signal.SIGTERM)

    def kill(self, numbers: Sequence[int]) -> None:
        """Waits until all their processes are gone."""
        for number in numbers:
            self.restore_speed(number)
        self.signal(numbers, signal.SIGKILL)
        for host in [self._hosts.pop(n) for n in numbers if n in self._hosts]:
            self._selector.unregister(host.output)
            os.close(host.output)
            with suppress(ChildProcessError):
                while os.waitpid(-host.pid, 0):
                    pass

    def kill_etcd(self) -> None:
        """It comes back, empty, with the next host."""
        os.kill(self._etcd.pid, signal.SIGKILL)

    def rotate(self, workers: Sequence[int], now: float) -> None:
        """Our hosts share cores, as the workers of a `run` do. None of them knows it, so the rota falls to us."""
        if len(self._hosts) > 1 and self._settings.job.arithmetic.threads == 1:
            self._rota.tend(workers, now)

    def halve_speed(self, number: int) -> None:
        self._slowdowns.begin(number)

    def restore_speed(self, number: int) -> None:
        self._slowdowns.end(number)

    def set_cut(self, hosts: Sequence[int], peers: Sequence[int], direction: Direction, on: bool) -> None:
        """With no `peers`, from all others and from etcd."""
        assert self._network is not None
        others = peers or [other for other in range(self._most + 1) if other not in hosts]
        sources, targets = (others, hosts) if direction == "in" else (hosts, others)
        (self._network.cut if on else self._network.mend)(sources, targets, one_way=direction != "both")

    def _throttle(self, number: int, over: threading.Event) -> None:
        while not over.wait(SLICE):
            self.signal([number], signal.SIGSTOP)
            over.wait(SLICE)
            self.signal([number], signal.SIGCONT)
