"""The address of a host on etcd's own machine, whose name resolves to loopback there."""

import socket
from types import SimpleNamespace as Fields

import psutil
import pytest

from unbroken.agent.joining.addresses import Unreachable, find_address
from unbroken.comm.etcd import Etcd


def test_it_is_the_one_at_which_other_hosts_reach_etcd(monkeypatch: pytest.MonkeyPatch) -> None:
    addresses = {"lo": "127.0.0.1", "outside": "192.0.2.7", "cluster": "198.51.100.2"}
    interfaces = {name: [Fields(family=socket.AF_INET, address=address)] for name, address in addresses.items()}
    states = {name: Fields(isup=True) for name in addresses}
    connections = [Fields(laddr=Fields(ip="192.0.2.7", port=22), raddr=Fields(ip="192.0.2.8"))]
    monkeypatch.setattr(Etcd, "local_address", lambda _: "127.0.0.1")
    monkeypatch.setattr(psutil, "net_if_addrs", lambda: interfaces)
    monkeypatch.setattr(psutil, "net_if_stats", lambda: states)
    monkeypatch.setattr(psutil, "net_connections", lambda _: connections)
    with pytest.raises(Unreachable, match="--bind"):
        find_address("head:2379")
    assert find_address("token://localhost:2379") == "127.0.0.1"
    connections.append(Fields(laddr=Fields(ip="::ffff:198.51.100.2", port=2379), raddr=Fields(ip="198.51.100.3")))
    assert find_address("head:2379") == "198.51.100.2"
    connections.clear()
    states["outside"].isup = False
    assert find_address("head:2379") == "198.51.100.2"
