"""Hosts on a private network inside this machine, between which packets can be dropped.

Each host is a network namespace, wired to a hub in a namespace of its own. The hub routes rather than bridges, because
a routing rule drops packets on any kernel, while traffic control and firewalls need modules. No namespace has a name:
each is held by a process that ends when we do. So the machine's own network is untouched, and nothing is left behind.
"""

import shutil
import subprocess
from collections.abc import Iterable
from itertools import product
from typing import Self

from unbroken.errors import UnbrokenError

_SUBNET, _HUB = "10.213.0.0/16", "10.213.255.254"
_FORWARD = "cd /proc/sys/net/ipv4; echo 1 >ip_forward; for f in conf/*/rp_filter; do echo 0 >$f; done"
"""A reverse-path filter would turn each one-way cut into a full one."""


def why_no_cuts() -> str:
    """Empty if we have the tools and the privileges."""
    if missing := [tool for tool in ("ip", "unshare", "nsenter") if not shutil.which(tool)]:
        return f"{missing[0]} is not installed (it comes with iproute2 or util-linux)"
    try:
        with Network(2) as network:
            network.cut([0], [1])
    except UnbrokenError as error:
        return f"network namespaces need root. {error}"
    return ""


class Network:
    """Hosts are numbered from 0. They reach only each other, so run etcd and the like on one of them."""

    def __init__(self, hosts: int) -> None:
        self._holders: list[subprocess.Popen[bytes]] = []
        self._dropped: list[tuple[int, int]] = []
        try:
            self._hub = self._hold("hub", _FORWARD)
            _ip(self._hub, ["link set lo up", f"address add {_HUB}/32 dev lo"])
            self._hosts: list[int] = []
            for _ in range(hosts):
                self._add()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @staticmethod
    def address(host: int) -> str:
        return f"10.213.{host // 250}.{host % 250 + 1}"

    @staticmethod
    def name(host: int) -> str:
        """Its host name, as events show it."""
        return f"host{host}"

    def prefix(self, host: int) -> list[str]:
        """Put it before a command to run that on this host. The command keeps the process id."""
        return _enter(self._hosts[host])

    def holder(self, host: int) -> int:
        """A process that is in this host's namespaces."""
        return self._hosts[host]

    def cut(self, these: Iterable[int], those: Iterable[int], one_way: bool = False) -> None:
        """Silently drops what `these` send to `those`, and unless `one_way` the reverse. Cuts add up."""
        pairs = _pairs(these, those, one_way)
        self._change(self._dropped + pairs)

    def mend(self, these: Iterable[int], those: Iterable[int], one_way: bool = False) -> None:
        """Undoes one `cut` with the same arguments, and leaves the others."""
        dropped = list(self._dropped)
        for pair in _pairs(these, those, one_way):
            if pair in dropped:
                dropped.remove(pair)
        self._change(dropped)

    def heal(self) -> None:
        """Undoes every cut."""
        self._change([])

    def close(self) -> None:
        while self._holders:
            with self._holders.pop() as holder:
                holder.kill()

    def _add(self) -> None:
        host = len(self._hosts)
        self._hosts.append(pid := self._hold(self.name(host), "true"))
        port, address = f"port{host}", self.address(host)
        wire = f"link add {port} mtu 9000 type veth peer name eth0 mtu 9000 netns {pid}"
        _ip(self._hub, [wire, f"link set {port} up", f"route add {address} dev {port}"])
        route = f"route add {_SUBNET} via {_HUB} dev eth0 onlink"
        _ip(pid, ["link set lo up", f"address add {address}/32 dev eth0", "link set eth0 up", route])

    def _change(self, dropped: list[tuple[int, int]]) -> None:
        before, after = set(self._dropped), set(dropped)
        rules = [
            f"rule {verb} from {self.address(source)} to {self.address(target)} priority 100 blackhole"
            for verb, pairs in (("add", after - before), ("delete", before - after))
            for source, target in pairs
        ]
        _ip(self._hub, rules)
        self._dropped = dropped

    def _hold(self, name: str, setup: str) -> int:
        """Starts a process that keeps a new namespace alive until its input ends."""
        script = f"set -e; echo {name} >/proc/sys/kernel/hostname; {setup}; echo ready; read -r line"
        holder = subprocess.Popen(
            ["unshare", "--net", "--uts", "/bin/sh", "-c", script],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        self._holders.append(holder)
        assert holder.stdout is not None
        if (answer := holder.stdout.readline().decode().strip()) != "ready":
            raise UnbrokenError(f"Could not make a network namespace: {answer}")
        return holder.pid


def _pairs(these: Iterable[int], those: Iterable[int], one_way: bool) -> list[tuple[int, int]]:
    pairs = [(source, target) for source, target in product(these, those) if source != target]
    return pairs if one_way else pairs + [(target, source) for source, target in pairs]


def _enter(pid: int) -> list[str]:
    return ["nsenter", f"--target={pid}", "--net", "--uts"]


def _ip(pid: int, commands: list[str]) -> None:
    script = "".join(f"{command}\n" for command in commands)
    done = subprocess.run([*_enter(pid), "ip", "-batch", "-"], input=script, text=True, capture_output=True)
    if done.returncode:
        raise UnbrokenError(f"Could not change the private network: {done.stderr.strip()}")
