"""A peer's hosts on a private network, with the handles by which unbroken.chaos.striker does faults to them."""

import signal
import subprocess
import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import IO

import psutil
from machine import environment, family, signal_family

from peers.commands import ENVIRONMENT, Commands
from unbroken.chaos.faults import Direction
from unbroken.chaos.network import Network
from unbroken.chaos.slowdowns import SLICE, Slowdowns


class PeerFleet:
    """The services share one further host, which only a fault of the coordinator strikes."""

    def __init__(self, commands: Commands, network: Network, events: IO[str], errors: IO[str]) -> None:
        self._commands, self._network, self._events, self._errors = commands, network, events, errors
        self._count = len(commands.hosts)
        self._slowdowns = Slowdowns(self._throttle)
        for number in range(self._count + 1):  # The peers tell each other their host names, which must resolve.
            rename = f"echo {network.address(number)} >/proc/sys/kernel/hostname"
            subprocess.run([*network.prefix(number), "sh", "-c", rename], check=True)
        self._services = [self._spawn(self._count, words) for words in commands.services]
        self._hosts = {number: self._spawn(number, words) for number, words in enumerate(commands.hosts)}

    @property
    def running(self) -> list[int]:
        return sorted(self._hosts)

    def host_of(self, pid: int) -> None:
        """Only the faults that we leave out need to know."""

    def start(self, number: int) -> None:
        self._hosts[number] = self._spawn(number, self._commands.hosts[number])

    def revive(self) -> None:
        """Starts again at once whatever gave up by itself, as a service manager would."""
        for number in [number for number, process in self._hosts.items() if process.poll() is not None]:
            self.start(number)

    def signal(self, numbers: Sequence[int], number: int) -> None:
        for host in (host for host in numbers if host in self._hosts):
            signal_family(self._hosts[host].pid, number)

    def kill(self, numbers: Sequence[int]) -> None:
        for number in numbers:
            self.restore_speed(number)
            _end(self._hosts.pop(number))

    def replace_coordinator(self) -> None:
        _end(self._services[0])
        self._services[0] = self._spawn(self._count, self._commands.services[0])

    def halve_speed(self, number: int) -> None:
        self._slowdowns.begin(number)

    def restore_speed(self, number: int) -> None:
        self._slowdowns.end(number)

    def set_cut(self, hosts: Sequence[int], peers: Sequence[int], direction: Direction, on: bool) -> None:
        others = peers or [other for other in range(self._count + 1) if other not in hosts]
        sources, targets = (others, hosts) if direction == "in" else (hosts, others)
        (self._network.cut if on else self._network.mend)(sources, targets, one_way=direction != "both")

    def close(self) -> None:
        self.kill(self.running)
        for service in self._services:
            _end(service)

    def _throttle(self, number: int, over: threading.Event) -> None:
        while not over.is_set():
            members = family(self._hosts[number].pid)  # Too slow to find for each slice.
            for turn in [signal.SIGSTOP, signal.SIGCONT] * 50:
                over.wait(SLICE)
                for member in members:
                    with suppress(psutil.NoSuchProcess):
                        member.send_signal(turn)

    def _spawn(self, number: int, words: Sequence[str]) -> subprocess.Popen[bytes]:
        own = {"GLOO_SOCKET_IFNAME": "eth0", "MASTER_ADDR": self._network.address(number)}
        line = [*self._network.prefix(number), *words]
        return subprocess.Popen(line, env=environment(ENVIRONMENT | own), stdout=self._events, stderr=self._errors)


def _end(process: subprocess.Popen[bytes]) -> None:
    process.send_signal(signal.SIGSTOP)  # So that it starts no worker while we look for them.
    signal_family(process.pid, signal.SIGKILL)
    process.wait()
