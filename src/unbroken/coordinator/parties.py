"""Who counts as independent, wherever results are compared or votes are counted.

The workers of one machine may share a mistake, so each machine is one *party*. Only among workers of one machine are
its hosts the parties, and only among those of one host, the workers themselves.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping

from unbroken.comm.messages import host_of, machine_of, slot_of

Party = Callable[[str], str]
"""Names a worker's party."""


def party_among(workers: Collection[str]) -> Party:
    return next((party for party in (machine_of, host_of) if len(set(map(party, workers))) > 1), slot_of)


def count_parties(workers: Collection[str], among: Collection[str] = ()) -> int:
    """How many parties the `workers` are, when they are compared with each other and with those `among`."""
    return len(set(map(party_among([*workers, *among]), workers)))


def lone_holders(held: Mapping[str, Collection[str]], party: Party) -> set[str]:
    """The workers that hold some layer state of which no other party has a copy. `held` has each worker's names."""
    holders = Counter(name for _, name in {(party(worker), name) for worker, own in held.items() for name in own})
    return {worker for worker, own in held.items() if any(holders[name] == 1 for name in own)}
