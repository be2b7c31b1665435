"""A peer's hosts on a private network, with the methods that Unbroken's fault injector calls."""

import signal
import subprocess
import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import IO

import psutil

from harness.machine import environment, process_tree, signal_tree
from peers.commands import ENVIRONMENT, Commands
from unbroken.chaos.faults import Direction
from unbroken.chaos.fleet import SLICE, Slowdowns
from unbroken.chaos.network import VirtualNetwork


class PeerFleet:
    """Runs each worker on its own host. The services share one more host, which only `coordinator` faults hit."""

    def __init__(self, commands: Commands, network: VirtualNetwork, events: IO[str], errors: IO[str]) -> None:
        self._commands, self._network, self._events, self._errors = commands, network, events, errors
        self._count = len(commands.hosts)
        self.slowdowns = Slowdowns(self._throttle)
        for number in range(self._count + 1):  # The peers tell each other their host names, which must resolve.
            rename = f"echo {network.address(number)} >/proc/sys/kernel/hostname"
            subprocess.run([*network.prefix(number), "sh", "-c", rename], check=True)
        self._services = [self._spawn(self._count, argv) for argv in commands.services]
        self._hosts = {number: self._spawn(number, argv) for number, argv in enumerate(commands.hosts)}

    @property
    def running(self) -> list[int]:
        return sorted(self._hosts)

    def host_of(self, pid: int) -> None:
        """Unused: only the kinds of fault that the peers are spared need it."""

    def start(self, number: int) -> None:
        self._hosts[number] = self._spawn(number, self._commands.hosts[number])

    def revive(self) -> None:
        """Restarts every host that exited by itself, as a service manager would."""
        for number in [number for number, process in self._hosts.items() if process.poll() is not None]:
            self.start(number)

    def signal(self, numbers: Sequence[int], number: int) -> None:
        for host in (host for host in numbers if host in self._hosts):
            signal_tree(self._hosts[host].pid, number)

    def kill(self, numbers: Sequence[int]) -> None:
        for number in numbers:
            self.slowdowns.end(number)
            _end(self._hosts.pop(number))

    def replace_coordinator(self) -> None:
        _end(self._services[0])
        self._services[0] = self._spawn(self._count, self._commands.services[0])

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
            members = process_tree(self._hosts[number].pid)  # Listing them for every slice would be too slow.
            for signal_number in [signal.SIGSTOP, signal.SIGCONT] * 50:
                over.wait(SLICE)
                for member in members:
                    with suppress(psutil.NoSuchProcess):
                        member.send_signal(signal_number)

    def _spawn(self, number: int, argv: Sequence[str]) -> subprocess.Popen[bytes]:
        own = {"GLOO_SOCKET_IFNAME": "eth0", "MASTER_ADDR": self._network.address(number)}
        line = [*self._network.prefix(number), *argv]
        return subprocess.Popen(line, env=environment(ENVIRONMENT | own), stdout=self._events, stderr=self._errors)


def _end(process: subprocess.Popen[bytes]) -> None:
    process.send_signal(signal.SIGSTOP)  # So that it starts no worker while its descendants are listed.
    signal_tree(process.pid, signal.SIGKILL)
    process.wait()
