"""A worker notices that one of Gloo's connections is stalled or reset, although the transport's pings still arrive."""

import ctypes
import socket
import struct
from collections.abc import Iterator
from contextlib import suppress

import pytest
import torch

from tests.comm.test_group_reuse import Holder, generation, holders  # noqa: F401
from tests.comm.test_p2p import Workers, workers  # noqa: F401
from tests.support.servers import eventually
from unbroken.comm.distributed import gloo_port
from unbroken.comm.distributed.group import Group


@pytest.fixture(autouse=True)
def shortest_stall(monkeypatch: pytest.MonkeyPatch) -> None:
    """The groups keep their long timeouts, which would otherwise report the same faults."""
    monkeypatch.setattr("unbroken.comm.distributed.group._STALL", 0, raising=False)


def _connections(group: Group) -> Iterator[socket.socket]:
    """Both ends, since all members are in this process."""
    addresses = {gloo_port.GlooPort.parse(value).address for value in group._known.values()}
    for found in gloo_port._sockets():
        with suppress(OSError):
            if addresses & {found.getsockname(), found.getpeername()}:
                yield found


def _drop_packets(group: Group) -> None:
    program = ctypes.create_string_buffer(gloo_port._DROP_EVERY_PACKET)
    option = struct.pack("HP", 1, ctypes.addressof(program))
    for found in _connections(group):
        found.setsockopt(socket.SOL_SOCKET, gloo_port._SO_ATTACH_FILTER, option)


def _send_in_vain(ends: Workers) -> Group:
    ends.begin(1)
    ends.p2p["a"].send(1, "b", ("first",), (torch.ones(3),))
    ends.take("b", ("first",))
    _drop_packets(link := ends.p2p["a"]._links._peers["b"].link)
    ends.p2p["a"].send(1, "b", ("second",), (torch.ones(3),))
    return link


def test_a_sender_notices_a_stalled_link(workers: Workers) -> None:  # noqa: F811
    _send_in_vain(workers)
    eventually(workers.p2p["a"].tick, "the sender's failure")
    assert "no answer" in workers.p2p["a"].tick()


def test_a_sender_notices_a_reset_after_its_last_send(workers: Workers) -> None:  # noqa: F811
    for found in _connections(_send_in_vain(workers)):
        found.shutdown(socket.SHUT_RDWR)
    eventually(workers.p2p["a"].tick, "the sender's failure")


def test_a_collective_fails_on_a_stalled_connection(holders: list[Holder]) -> None:  # noqa: F811
    generation(1, holders[:2])
    backend = holders[0].backend
    _drop_packets(group := backend._groups.each[0])
    collective = group.all_to_all(torch.empty(2), [1, 1], torch.ones(2), [1, 1])
    eventually(lambda: backend.failure() or collective.done(), "the collective's failure")
    assert "no answer" in str(collective.exception())


def test_probes_do_not_disturb_a_message_that_waits_for_its_receiver(workers: Workers) -> None:  # noqa: F811
    workers.begin(1)
    for number in range(3):
        workers.p2p["a"].send(1, "b", (number,), sent := (torch.full((3,), number),))
        if number:
            workers.p2p["a"]._links._peers["b"].link._probe()
        torch.testing.assert_close(workers.take("b", (number,)), sent)
