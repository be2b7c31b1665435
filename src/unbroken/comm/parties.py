"""Who counts as independent, wherever results are compared or votes are counted.

The workers of one machine may share a mistake, so each machine is one *party*. Only among workers of one machine are
its hosts the parties, and only among those of one host, the workers themselves.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping
from itertools import chain, zip_longest
from typing import TypeVar

from unbroken.comm.messages import host_of, machine_of, slot_of

T = TypeVar("T")
Party = Callable[[str], str]
"""Names a worker's party."""


def party_among(workers: Collection[str]) -> Party:
    return next((party for party in (machine_of, host_of) if len(set(map(party, workers))) > 1), slot_of)


def count_parties(workers: Collection[str], among: Collection[str] = ()) -> int:
    """How many parties the `workers` are, when they are compared with each other and with those `among`."""
    return len(set(map(party_among([*workers, *among]), workers)))


def parties_alternating(workers: Collection[str]) -> list[str]:
    """The first worker of each party, then the second of each, and so on."""
    party, by_party = party_among(workers), dict[str, list[str]]()
    for worker in workers:
        by_party.setdefault(party(worker), []).append(worker)
    return [worker for worker in chain(*zip_longest(*by_party.values())) if worker]


def majority(votes: Mapping[str, T]) -> T | None:
    """The result of most parties."""
    if len(counts := Counter(votes.values())) == 1:
        return next(iter(counts))
    party = party_among(votes)
    backers = Counter(value for _, value in {(party(worker), value) for worker, value in votes.items()})
    first, second, *_ = sorted(counts, key=lambda value: (backers[value], counts[value]), reverse=True)
    is_ahead = (backers[first], counts[first]) > (backers[second], counts[second])
    return first if is_ahead and 2 * backers[first] > len(set(map(party, votes))) else None


def lone_holders(held: Mapping[str, Collection[str]], party: Party) -> set[str]:
    """The workers that hold some layer state of which no other party has a copy. `held` has each worker's names."""
    holders = Counter(name for _, name in {(party(worker), name) for worker, own in held.items() for name in own})
    return {worker for worker, own in held.items() if any(holders[name] == 1 for name in own)}
