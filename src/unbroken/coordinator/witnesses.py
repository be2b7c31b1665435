"""Gives each stage that is all on one machine a witness on another, so that two machines hash each of its updates.

A witness is a worker of another stage that also holds this one. It runs none of the stage's passes, but it takes part
in the all-reduce and applies every update. So its sums and hashes are compared like those of any replica.

A stage that is all in one rack gets a witness in another of its site, which keeps its state if that rack is lost.
"""

from collections import Counter
from collections.abc import Collection, Container, Mapping

from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.plan.candidate import is_in_one_rack, racks_to_spread_over
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout

NEEDS_TWO_MACHINES = (
    "With --checks all, two machines must hold each stage, so the run pauses. Add a host on another machine, give the "
    "workers more memory, or start the hosts without that flag."
)


def add_witnesses(layout: Layout, costs: Costs, reports: Mapping[str, m.Report], disputing: Container[str]) -> Layout:
    """Replaces the layout's witnesses. A stage gets none if no worker of another machine has the memory.

    The machines that are `disputing` a result come last, since only a third machine can break a tie.
    """
    layout = replace(layout, witnesses=())
    racks = racks_in(layout, reports)
    for stage, group in enumerate(layout.dp_groups):
        machines, own_racks = set(map(m.machine_of, group)), {racks[worker] for worker in group}
        if len(machines) > 1 and not is_in_one_rack([*own_racks]):
            continue
        sites = {reports[worker].peer.site for worker in group}
        is_far = {worker: reports[worker].peer.site not in sites for worker in layout.workers}
        duties = Counter(witness for _, witness in layout.witnesses)
        layers = set(map(str, layout.layers_of(stage)))
        ranks = {
            w: (
                m.machine_of(w) in disputing,
                is_far[w],
                racks[w] in own_racks,
                duties[w],
                len(layers - reports[w].state_hashes.digests.keys()),
            )
            for w in _workers_after(layout, stage)
            if m.machine_of(w) not in machines and (len(machines) == 1 or not (is_far[w] or racks[w] in own_racks))
        }
        for worker in sorted(ranks, key=ranks.__getitem__):
            witnessed = replace(layout, witnesses=(*layout.witnesses, (stage, worker)))
            if costs.can_witness(witnessed, worker, reports[worker].peer.memory):
                layout = witnessed
                break
    return layout


def enlist_spares(layout: Layout, costs: Costs, reports: Mapping[str, m.Report], spares: Collection[str]) -> Layout:
    """If no placed worker has the memory to be a stage's witness, one of the `spares` joins it, with no micro-batch."""
    if not spares or layout.bidirectional or len(m.machines_of(layout.workers)) == 1:
        return layout
    groups, quotas, left = list(layout.dp_groups), list(layout.quotas), sorted(spares)
    for stage, holders in enumerate(add_witnesses(layout, costs, reports, ()).replica_groups):
        machine, *others = m.machines_of(holders)
        if others:
            continue
        site, memory = reports[holders[0]].peer.site, costs.stage_memory(layout, stage)
        for spare in left:
            peer = reports[spare].peer
            if m.machine_of(spare) != machine and peer.site == site and peer.memory >= memory:
                groups[stage] += (spare,)
                quotas[stage] += (0,)
                left.remove(spare)
                break
    return replace(layout, dp_groups=tuple(groups), quotas=tuple(quotas))


def racks_in(layout: Layout, reports: Mapping[str, m.Report]) -> dict[str, str | None]:
    peers = (reports[worker].peer for worker in layout.workers)
    return racks_to_spread_over({peer.id: (peer.site, peer.rack) for peer in peers})


def checks_all(reports: Mapping[str, m.Report]) -> bool:
    """Whether some host was given `--checks all`."""
    return any(report.peer.checks_all for report in reports.values())


def has_stage_on_one_machine(layout: Layout) -> bool:
    """Whether some stage has neither a replica nor a witness on a second machine."""
    return any(len(set(map(m.machine_of, group))) < 2 for group in layout.replica_groups)


def _workers_after(layout: Layout, stage: int) -> list[str]:
    """The other stages' workers, from the next stage on. So in a plain pipeline each worker witnesses one neighbour."""
    return [worker for group in (*layout.dp_groups[stage + 1 :], *layout.dp_groups[:stage]) for worker in group]
