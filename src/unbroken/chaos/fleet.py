"""Simulated hosts on this machine, with their etcd and their network, and the operations that inject faults."""

import math
import os
import secrets
import selectors
import signal
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial

import msgspec

from unbroken.agent.etcd_server import EtcdServer
from unbroken.agent.processes.core_rotation import CoreRotation
from unbroken.agent.processes.fork_client import Child, ForkClient
from unbroken.agent.processes.linux import adopt_orphans
from unbroken.chaos.faults import Direction
from unbroken.chaos.launcher import Launch
from unbroken.chaos.network import VirtualNetwork
from unbroken.comm.settings import Settings
from unbroken.comm.system import REAL_SYSTEM
from unbroken.events import Event

SLICE = 0.005  # Seconds for which a slowed host alternately runs and is suspended. Shorter than most layer calls.
_HOSTS_PER_LAUNCHER, _MOST_LAUNCHERS = 48, 8  # One launcher forks only about 12 hosts a second.


class Slowdowns:
    """Runs hosts at half speed: a thread suspends each for half of the time. Unlike a busy loop, this needs no core."""

    def __init__(self, throttle: Callable[[int, threading.Event], None]) -> None:
        """`throttle` is the body of a host's thread. It runs until the event is set, and leaves the host running."""
        self._throttle = throttle
        self._slowed: dict[int, tuple[threading.Event, threading.Thread]] = {}

    def begin(self, host: int) -> None:
        stop = threading.Event()
        self._slowed[host] = stop, REAL_SYSTEM.start("throttle", partial(self._throttle, host, stop))

    def end(self, host: int) -> None:
        if host in self._slowed:
            stop, thread = self._slowed.pop(host)
            stop.set()
            thread.join()


class Fleet:
    """The hosts, by number. Use it from the main thread. Its processes end when `stack` closes or this process dies."""

    def __init__(self, settings: Settings, size: int, cuts: bool, cold: bool, stderr: int, stack: ExitStack) -> None:
        """`size` counts hosts that join later too. With `cuts`, each host and etcd get their own network namespace."""
        adopt_orphans()
        self._launchers: list[ForkClient] = []
        for _ in range(min(math.ceil(size / _HOSTS_PER_LAUNCHER), _MOST_LAUNCHERS)):
            self._launchers.append(ForkClient(settings.job.arithmetic, "unbroken.chaos.launcher", stderr))
            stack.callback(self._launchers[-1].close)
        self._network = stack.enter_context(VirtualNetwork(size + 1)) if cuts else None
        network = self._network
        self._size, self._cold, self._token = size, cold, secrets.token_urlsafe(32)
        address, prefix = (network.address(size), network.prefix(size)) if network else ("127.0.0.1", ())
        self._etcd = EtcdServer(address, prefix, self._token)
        stack.callback(self._etcd.stop)
        self._settings = msgspec.structs.replace(settings, etcd=self._etcd.endpoint)
        self._hosts: dict[int, Child] = {}  # Each host's agent, which leads the host's process group.
        self._selector = stack.enter_context(selectors.DefaultSelector())
        self.slowdowns, self._rotation = Slowdowns(self._throttle), CoreRotation()
        stack.callback(lambda: self.kill(self.running))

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
        self._launch(self._launchers[0], [number])

    def start_together(self, hosts: int) -> None:
        """Starts the first so many hosts."""
        self._etcd.revive()
        shares = [range(first, hosts, len(self._launchers)) for first in range(len(self._launchers))]
        with ThreadPoolExecutor(len(shares)) as threads:
            list(threads.map(self._launch, self._launchers, shares))

    def listen(self, seconds: float) -> Iterator[tuple[int, Event]]:
        """Yields (host, event) for the events sent since the last call. Waits up to `seconds` for the first."""
        for key, _ in self._selector.select(seconds):
            while data := self._hosts[key.data].listen(limit=1 << 20):
                yield key.data, msgspec.json.decode(data, type=Event)

    def exited(self) -> dict[int, int]:
        """The exit statuses of hosts that have exited. Call `listen` for their last events, then `kill` them."""
        flags = os.WEXITED | os.WNOHANG | os.WNOWAIT
        ended = {number: os.waitid(os.P_PID, host.pid, flags) for number, host in self._hosts.items()}
        return {n: e.si_status if e.si_code == os.CLD_EXITED else -e.si_status for n, e in ended.items() if e}

    def signal(self, numbers: Sequence[int], signum: int) -> None:
        """Sends a signal to every process of these hosts."""
        for host in (self._hosts[n] for n in numbers if n in self._hosts):
            with suppress(ProcessLookupError):
                os.killpg(host.pid, signum)

    def ask_to_leave(self, number: int) -> None:
        os.kill(self._hosts[number].pid, signal.SIGTERM)

    def kill(self, numbers: Sequence[int]) -> None:
        """Kills these hosts, and waits until all their processes are gone."""
        for number in numbers:
            self.slowdowns.end(number)
        self.signal(numbers, signal.SIGKILL)
        for host in [self._hosts.pop(n) for n in numbers if n in self._hosts]:
            self._selector.unregister(host.link)
            host.wait()
            with suppress(ChildProcessError):
                while os.waitpid(-host.pid, 0):
                    pass

    def kill_etcd(self) -> None:
        """etcd is restarted, with no data, when the next host starts."""
        os.kill(self._etcd.pid, signal.SIGKILL)

    def rotate(self, workers: Sequence[int], now: float) -> None:
        """Rotates workers over the cores, as an agent would. These agents do not know that they share cores."""
        if len(self._hosts) > 1 and self._settings.job.arithmetic.threads == 1:
            self._rotation.tend(workers, now)

    def set_cut(self, hosts: Sequence[int], peers: Sequence[int], direction: Direction, on: bool) -> None:
        """Starts or ends a network cut between `hosts` and `peers`. With no `peers`: all other hosts and etcd."""
        assert self._network is not None
        others = peers or [other for other in range(self._size + 1) if other not in hosts]
        sources, targets = (others, hosts) if direction == "in" else (hosts, others)
        (self._network.cut if on else self._network.mend)(sources, targets, one_way=direction != "both")

    def _launch(self, launcher: ForkClient, numbers: Iterable[int]) -> None:
        for number in numbers:
            holder = self._network.holders[number] if self._network else None
            self._hosts[number] = launcher.start(Launch(self._settings, self._token, holder, self._cold))
            self._selector.register(self._hosts[number].link, selectors.EVENT_READ, number)

    def _throttle(self, number: int, stop: threading.Event) -> None:
        while not stop.wait(SLICE):
            self.signal([number], signal.SIGSTOP)
            stop.wait(SLICE)
            self.signal([number], signal.SIGCONT)
