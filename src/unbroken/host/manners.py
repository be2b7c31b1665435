"""How a host that has lost the coordinator behaves in a crowd.

If a thousand asked etcd at once and stood for election, the winner could not renew its claim. So the relays and a few
other deputies hold the election, and the rest take turns to ask how it went.
"""

from dataclasses import dataclass

_FEW = 100
"""So many hosts need no manners."""
_DEPUTIES = 8
_LOOKS = 400
"""A second, by all the rest together."""
_ELECTION_SECONDS = 0.5


@dataclass(frozen=True)
class Manners:
    """All of it is in seconds."""

    first_look: float = 0.0
    """From the loss until it asks etcd."""
    between_looks: float = 0.0
    turn: float = 0.0
    """From the loss until it may doubt the coordinator, or stand."""


def manners(hosts: int, luck: float, works: bool, deadline: float) -> Manners:
    """`luck` is from 0 to 1. A host without workers goes first, since a coordinator of a crowd slows them."""
    if hosts <= _FEW or not works:
        return Manners()
    if luck * hosts < _DEPUTIES:
        return Manners(_ELECTION_SECONDS, 0.1, _ELECTION_SECONDS)
    round_ = hosts / _LOOKS
    return Manners(2 * _ELECTION_SECONDS + luck * round_, round_, deadline)
