"""The virtual network really drops packets, and only in the requested directions."""

import subprocess
import sys

import pytest

from tests.support.clusters import HealableNetwork
from unbroken.chaos.network import VirtualNetwork, why_no_cuts

pytestmark = pytest.mark.skipif(bool(why_no_cuts()), reason="needs network namespaces")

_CONNECT = """
import socket, sys
try:
    socket.create_connection((sys.argv[1], 9), timeout=1)
except OSError as error:
    print(type(error).__name__)
"""


def _try_to_connect(network: VirtualNetwork, source: int, target: int) -> str:
    """Nothing listens, so a refusal shows that packets pass both ways."""
    command = [*network.prefix(source), sys.executable, "-c", _CONNECT, network.address(target)]
    return subprocess.check_output(command, text=True).strip()


def _segments_received(network: VirtualNetwork, host: int) -> int:
    lines = subprocess.check_output([*network.prefix(host), "cat", "/proc/net/snmp"], text=True).splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("InSegs")])


def test_a_one_way_cut_is_silent_and_spares_the_rest() -> None:
    with HealableNetwork(3) as network:
        network.cut([0], [1], one_way=True)
        assert _try_to_connect(network, 0, 1) == "TimeoutError"
        assert _segments_received(network, 1) == 0
        assert _try_to_connect(network, 1, 0) == "TimeoutError"
        assert _segments_received(network, 0) > 0
        assert _try_to_connect(network, 0, 2) == "ConnectionRefusedError"
        network.heal()
        assert _try_to_connect(network, 0, 1) == "ConnectionRefusedError"


def test_mending_one_cut_leaves_another() -> None:
    with VirtualNetwork(3) as network:
        network.cut([0], [1, 2])
        network.cut([1], [0])
        network.mend([0], [1, 2])
        assert _try_to_connect(network, 0, 2) == "ConnectionRefusedError"
        assert _try_to_connect(network, 0, 1) == "TimeoutError"
