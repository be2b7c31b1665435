"""No entry in etcd ends the hosts that read it."""

import math
from unittest.mock import Mock

import pytest

from unbroken.comm.etcd import Entry
from unbroken.comm.sockets import Keys
from unbroken.coordinator.election import Election, Leadership, Notice

_KEYS = Keys("token", "run", "launch")
_UNDECODABLE = [b'{"host":"b","time":1.0,"silences":{"w":null}}', b"{", b"", b'{"host":"\xff","address":"\xff"}']


@pytest.mark.parametrize("body", _UNDECODABLE)
def test_a_signed_notice_that_cannot_be_decoded_is_left_out(body: bytes) -> None:
    bodies = {"b": body, "c": b'{"host":"c","time":2.0,"silences":{}}'}
    etcd = Mock(under=lambda _: [Entry(key, _KEYS.seal(b"notice of launch", one), 1) for key, one in bodies.items()])
    assert Election(etcd, "run", _KEYS).post(Notice("a", 0.0, {}), 2) == [Notice("c", 2.0, {})]


@pytest.mark.parametrize("body", _UNDECODABLE)
def test_a_signed_claim_that_cannot_be_decoded_can_be_replaced(body: bytes) -> None:
    etcd = Mock(get=lambda key: Entry(key, _KEYS.seal(b"claim of launch", body), 7))
    assert Election(etcd, "run", _KEYS).look() == Leadership(None, 7)


@pytest.mark.parametrize("number", [math.inf, -math.inf, math.nan])
def test_a_number_that_is_not_finite_never_reaches_etcd(number: float) -> None:
    etcd = Mock(under=lambda _: [])
    with pytest.raises(ValueError, match="float"):
        Election(etcd, "run", _KEYS).post(Notice("a", 0.0, {"w": number}), 2)
    etcd.swap.assert_not_called()
