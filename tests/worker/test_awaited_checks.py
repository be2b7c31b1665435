"""A worker whose host does not answer a check that another worker waits for counts as stalled."""

import socket
from unittest.mock import Mock

import msgspec
import pytest
import torch

from unbroken.comm.spot_checks import SpotCheck, SpotCheckResult
from unbroken.comm.transport import Message
from unbroken.worker.spot_checks import SpotChecks

DEADLINE = 5.0


@pytest.mark.parametrize("is_awaited", [True, False])
def test_a_frozen_agent_holds_its_worker_up_until_it_runs_again(is_awaited: bool) -> None:
    own_end, agents_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with own_end, agents_end:
        transport = Mock(me="b-0-0")
        checks = SpotChecks(Mock(), transport, own_end, lambda call: call())
        (kind, receive), _ = transport.subscribe.call_args_list[0]
        assert not checks.is_held_up(100, agent_polls=1, deadline=DEADLINE)

        note = msgspec.msgpack.encode((SpotCheck(7, 3, worker="a-0-0", is_awaited=is_awaited), 0, True))
        receive(1, "a-0-0", (kind,), Message((torch.zeros(8, dtype=torch.uint8),), note))
        held_up = [now for now in range(101, 1000) if checks.is_held_up(now, agent_polls=1, deadline=DEADLINE)]
        assert held_up == (list(range(105, 1000)) if is_awaited else [])

        assert not checks.is_held_up(1000, agent_polls=2, deadline=DEADLINE)
        checks.take_answer(SpotCheckResult(0))
        assert not any(checks.is_held_up(now, agent_polls=2, deadline=DEADLINE) for now in range(1001, 1100))
