"""Spreads each data-parallel group over two machines and two racks, by letting workers change places.

A second machine checks the group's updates. A second rack keeps its state when a whole rack is lost.
And no group is left to the few machines that draw most faults. Only workers of one site change places, so no
more crosses the links between sites.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import islice
from operator import attrgetter

from unbroken.plan.candidate import CandidateLayout, WorkerSpec
from unbroken.plan.objective import Objective

Domain = Callable[[WorkerSpec], str | None]
"""Names what a worker shares with others: that it is often lost, its machine, or its rack."""
_DOMAINS: tuple[Domain, ...] = (
    lambda worker: "" if worker.is_unreliable else worker.id,
    attrgetter("host_name"),
    attrgetter("rack"),
)
_SWAPS_TRIED = 8


def domains_of(workers: Sequence[WorkerSpec]) -> list[Domain]:
    """The kinds of domain of which these workers have several, with the most important last."""
    domains = _DOMAINS if any(worker.is_unreliable for worker in workers) else _DOMAINS[1:]
    return [domain for domain in domains if len(set(map(domain, workers)) - {None}) > 1]


def spread(candidate: CandidateLayout, domains: Sequence[Domain], objective: Objective) -> CandidateLayout:
    """Gives each group that is in one domain a worker of another, where one can be spared and the result fits.

    This is for safety, so it is done even when the budget is spent.
    """
    for domain in domains:
        for stage in range(len(candidate.dp_groups)):
            if _is_confined(candidate.dp_groups[stage].workers, domain):
                objective.budget.spend(candidate.world_size / 2)
                swaps = islice(_swaps(candidate, stage, domain), _SWAPS_TRIED)
                candidate = next(filter(objective.fits, swaps), candidate)
    return candidate


def _is_confined(workers: Sequence[WorkerSpec], domain: Domain) -> bool:
    first = domain(workers[0])
    return len(workers) > 1 and first is not None and all(domain(worker) == first for worker in workers)


def _swaps(candidate: CandidateLayout, stage: int, domain: Domain) -> Iterator[CandidateLayout]:
    """Those come first that surely fit, then those that mix two groups at once, then those that move the least."""
    groups, options = candidate.dp_groups, []
    own = min(reversed(groups[stage].workers), key=lambda worker: (-worker.memory, bool(worker.layer_states)))
    own_domain = domain(own)
    for other, group in enumerate(groups):
        if own.site not in group.sites:
            continue
        foreign = [worker for worker in reversed(group.workers) if domain(worker) != own_domain]
        is_mixed = not _is_confined(group.workers, domain)
        for worker in foreign if len(foreign) > 1 or group.size == 1 else ():
            if worker.site != own.site:
                continue
            may_not_fit = worker.memory < groups[stage].memory or own.memory < group.memory
            rank = may_not_fit, is_mixed, bool(worker.layer_states), round(abs(worker.speed - own.speed), 1)
            options.append((rank, other, worker))
    for _, other, worker in sorted(options, key=lambda option: option[0]):
        swap = {own.id: worker, worker.id: own}
        yield candidate.regrouped({s: [swap.get(w.id, w) for w in groups[s].workers] for s in (stage, other)})
