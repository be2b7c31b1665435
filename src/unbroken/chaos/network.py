"""A virtual network inside this machine, on which packets between chosen hosts can be dropped.

Each host is a network namespace, connected to a hub in another namespace. The hub routes rather than bridges, because
routing rules can drop packets on any kernel, while tc and firewalls need modules. The namespaces are anonymous: each is
kept alive by a process that exits with this one. So the machine's own network is untouched, and nothing is left behind.
"""

import shutil
import subprocess
from collections import Counter
from collections.abc import Iterable
from contextlib import ExitStack
from itertools import product

from unbroken.errors import UnbrokenError

_SUBNET, _HUB = "10.213.0.0/16", "10.213.255.254"
_FORWARD = "cd /proc/sys/net/ipv4; echo 1 >ip_forward; for f in conf/*/rp_filter; do echo 0 >$f; done"
"""Enables routing, and disables reverse-path filtering, which would turn a one-way cut into a two-way cut."""


def why_no_cuts() -> str:
    """Why network cuts cannot be injected on this machine. Empty if they can."""
    if missing := [tool for tool in ("ip", "unshare", "nsenter") if not shutil.which(tool)]:
        return f"{missing[0]} is not installed (it comes with iproute2 or util-linux)"
    try:
        with VirtualNetwork(2) as network:
            network.cut([0], [1])
    except UnbrokenError as error:
        return f"network namespaces need root. {error}"
    return ""


class VirtualNetwork(ExitStack):
    """Hosts are numbered from 0. They can reach only each other, so servers such as etcd must run on one of them."""

    def __init__(self, hosts: int) -> None:
        super().__init__()
        self._dropped = Counter[tuple[int, int]]()  # By source and target: how many cuts drop their packets.
        try:
            self._hub = self._create_namespace("hub", _FORWARD)
            _ip(self._hub, ["link set lo up", f"address add {_HUB}/32 dev lo"])
            self.holders = [self._add_host(host) for host in range(hosts)]  # A process in each host's namespaces.
        except BaseException:
            self.close()
            raise

    @staticmethod
    def address(host: int) -> str:
        return f"10.213.{host // 250}.{host % 250 + 1}"

    @staticmethod
    def name(host: int) -> str:
        """The host name, as events show it."""
        return f"host{host}"

    def prefix(self, host: int) -> list[str]:
        """Words to put before a command so that it runs on this host. The command keeps the process id."""
        return _enter(self.holders[host])

    def cut(self, sources: Iterable[int], targets: Iterable[int], one_way: bool = False) -> None:
        """Silently drops what `sources` send to `targets`, and unless `one_way` the reverse. Cuts add up."""
        self._set_dropped(self._dropped + _pairs(sources, targets, one_way))

    def mend(self, sources: Iterable[int], targets: Iterable[int], one_way: bool = False) -> None:
        """Undoes one `cut` that had the same arguments. Other cuts remain."""
        self._set_dropped(self._dropped - _pairs(sources, targets, one_way))

    def _add_host(self, host: int) -> int:
        pid = self._create_namespace(self.name(host), "true")
        port, address = f"port{host}", self.address(host)
        wire = f"link add {port} mtu 9000 type veth peer name eth0 mtu 9000 netns {pid}"
        _ip(self._hub, [wire, f"link set {port} up", f"route add {address} dev {port}"])
        route = f"route add {_SUBNET} via {_HUB} dev eth0 onlink"
        _ip(pid, ["link set lo up", f"address add {address}/32 dev eth0", "link set eth0 up", route])
        return pid

    def _set_dropped(self, dropped: Counter[tuple[int, int]]) -> None:
        before, after = set(self._dropped), set(dropped)
        rules = [
            f"rule {verb} from {self.address(source)} to {self.address(target)} priority 100 blackhole"
            for verb, pairs in (("add", after - before), ("delete", before - after))
            for source, target in pairs
        ]
        _ip(self._hub, rules)
        self._dropped = dropped

    def _create_namespace(self, name: str, setup: str) -> int:
        """Starts a process that keeps a new namespace alive until its standard input closes."""
        script = f"set -e; echo {name} >/proc/sys/kernel/hostname; {setup}; echo ready; read -r line"
        holder = subprocess.Popen(
            ["unshare", "--net", "--uts", "/bin/sh", "-c", script],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        self.enter_context(holder)
        self.callback(holder.kill)
        assert holder.stdout is not None
        if (answer := holder.stdout.readline().decode().strip()) != "ready":
            raise UnbrokenError(f"Could not create a network namespace: {answer}")
        return holder.pid


def _pairs(sources: Iterable[int], targets: Iterable[int], one_way: bool) -> Counter[tuple[int, int]]:
    pairs = [(source, target) for source, target in product(sources, targets) if source != target]
    return Counter(pairs if one_way else pairs + [(target, source) for source, target in pairs])


def _enter(pid: int) -> list[str]:
    return ["nsenter", f"--target={pid}", "--net", "--uts"]


def _ip(pid: int, commands: list[str]) -> None:
    script = "".join(f"{command}\n" for command in commands)
    done = subprocess.run([*_enter(pid), "ip", "-batch", "-"], input=script, text=True, capture_output=True)
    if done.returncode:
        raise UnbrokenError(f"Could not change the virtual network: {done.stderr.strip()}")
