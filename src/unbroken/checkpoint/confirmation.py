"""Says whether the last update of a layer state counts, for a coordinator and for an emergency checkpoint alike.

A coordinator may have seen two replicas' hashes differ, and died with all who had heard so. So until a holder has heard
that the hashes match, an update that two parties began needs the hashes of two parties.
"""

from collections.abc import Collection, Mapping

from unbroken.comm import messages as m

TWO_MACHINES = 3


def independence(workers: Collection[str]) -> int:
    """0 for one worker, 1 for workers of one host, 2 for those of one machine, and else `TWO_MACHINES`."""
    return sum(len(set(map(party, workers))) > 1 for party in (m.slot_of, m.host_of, m.machine_of))


def needs_of(worker: str, witnesses: Mapping[str, str]) -> dict[str, int]:
    """By layer state, the `independence` of those who began its update. `witnesses` is `Inventory.witnesses`."""
    return {name: independence((worker, witness)) for name, witness in witnesses.items()}


def unconfirmed_layer_states(held: Mapping[str, Collection[str]], needs: Mapping[str, Mapping[str, int]]) -> set[str]:
    """Those whose holders are less independent than each of them `needs`.

    `held` names the layer states of which each worker has given the same hash. A worker that is missing from `needs`
    was lost since, so its hashes count, but it cannot say what it has heard.
    """
    holders: dict[str, list[str]] = {}
    for worker, names in held.items():
        for name in names:
            holders.setdefault(name, []).append(worker)

    def least_need(name: str) -> int:
        return min((needs[worker].get(name, 0) for worker in holders[name] if worker in needs), default=0)

    return {name for name, workers in holders.items() if independence(workers) < least_need(name)}
