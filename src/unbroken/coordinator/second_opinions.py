"""Has other machines' workers repeat the passes that make a step not finite, if no checker could.

Each attempt votes the hashes of one micro-batch's passes, and the next attempt gets other routes. A pass is confirmed
once two machines have got the same hash. The first pass about which two attempts differ had the same inputs in both,
so one of its two machines is faulty, and a third shows which.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Set
from itertools import islice

from msgspec.structs import replace

from unbroken.comm import messages as m
from unbroken.plan.layout import Layout

Wanted = Mapping[tuple[int, int], Set[str]]
"""By micro-batch and layer, the machines that have had their say about passes that need one more."""
_Pass = tuple[int, bool, int]
"""A micro-batch, whether it is going backward, and a layer."""

_PARTNERS = 16
"""A worker tries to change places with so many others at most."""
_BARREN_ATTEMPTS = 3
"""After so many attempts that gave no pass another machine, no layout is expected to."""


class SecondOpinions:
    def __init__(self, step: int, micro_batches: tuple[int, ...], earlier: "SecondOpinions | None") -> None:
        """An `earlier` effort for this step was about other micro-batches, which then were no longer the cause."""
        self.step, self.micro_batches = step, micro_batches
        self._hashes: dict[_Pass, dict[str, set[str]]] = defaultdict(lambda: defaultdict(set))
        """For each pass and hash, the machines that got it."""
        self._checked: set[_Pass] = set()
        self._barren: int = earlier._barren + 1 if earlier and earlier.step == step else 0

    def add(self, votes: Mapping[str, m.Vote]) -> None:
        before = self.wanted()
        for worker, vote in votes.items():
            for one in vote.passes:
                for is_backward, value in ((False, one.forward), (True, one.backward)):
                    key = one.micro_batch, is_backward, one.layer
                    self._hashes[key][value].add(m.machine_of(worker))
                    if one.is_checked:
                        self._checked.add(key)
        self._barren += self.wanted() == before

    @property
    def is_stuck(self) -> bool:
        return self._barren >= _BARREN_ATTEMPTS

    def wanted(self) -> Wanted:
        """Empty once every pass is confirmed."""
        if disputed := self._first_difference():
            keys = [disputed]
        else:
            keys = [key for key in self._hashes if key not in self._checked and len(self._machines(key)) < 2]
        return {(key[0], key[2]): self._machines(key) for key in keys}

    def finding(self, live: Collection[str]) -> m.Finding | None:
        """If two attempts differ, and none of the `live` workers could shed more light on that."""
        if not (disputed := self._first_difference()):
            return None
        machines = self._machines(disputed)
        minority, *others = sorted(self._hashes[disputed].values(), key=len)
        is_outvoted = len(others) == len(minority) == 1 and len(others[0] - minority) > 1
        has_third = len(machines) < 3 and not machines.issuperset(map(m.machine_of, live))
        if has_third and not self.is_stuck:
            return None
        micro_batch, _, layer = disputed
        names = tuple(sorted(machines))
        found = (
            f"step {self.step} was not finite in one attempt, and attempts on {' and '.join(names)} got different "
            f"results in layer {layer}, on micro-batch {micro_batch}."
        )
        culprit = min(minority) if is_outvoted else ""
        verdict = f"So {culprit or 'one of these machines'} computes wrongly, or the job is not deterministic."
        return m.Finding(f"{found} {verdict}", self.step, self.step, culprit, machines=names)

    def _machines(self, key: _Pass) -> set[str]:
        return set[str]().union(*self._hashes[key].values())

    def _first_difference(self) -> _Pass | None:
        differing = (key for key, hashes in self._hashes.items() if len(hashes) > 1)
        return min(differing, key=lambda key: (key[:2], -key[2] if key[1] else key[2]), default=None)


def new_opinions(layout: Layout, wanted: Wanted) -> int:
    """How many of the `wanted` passes this layout gives to another machine."""
    return len(wanted) - len(_repeaters(layout, wanted))


def rerouted(layout: Layout, wanted: Wanted, workers: Collection[str], allows: Callable[[Layout], bool]) -> Layout:
    """Lets each worker that would only repeat its machine's opinion change places with one of the `workers`."""
    for worker in dict.fromkeys(_repeaters(layout, wanted)):
        stages = {one: stage for stage, group in enumerate(layout.dp_groups) for one in group}
        others = [other for other in sorted(workers) if m.machine_of(other) != m.machine_of(worker)]
        # A replica has the layers already, and a spare has none to give up.
        others.sort(key=lambda other: (stages.get(other) != stages.get(worker), other in stages))
        for other in islice(others, _PARTNERS):
            changed = swapped(layout, worker, other)
            if new_opinions(changed, wanted) > new_opinions(layout, wanted) and allows(changed):
                layout = changed
                break
    return layout


def first_owners(layout: Layout) -> dict[int, str]:
    """By layer, the worker that runs the first micro-batch."""
    routes = layout.routes()
    return {layer: routes[index][0] for index, chunk in enumerate(layout.chunks) for layer in chunk.layers}


def swapped(layout: Layout, one: str, other: str) -> Layout:
    places = {one: other, other: one}
    dp_groups = tuple(tuple(places.get(w, w) for w in group) for group in layout.dp_groups)
    return replace(layout, dp_groups=dp_groups, witnesses=())


def _repeaters(layout: Layout, wanted: Wanted) -> list[str]:
    """For each wanted pass that would stay on a machine which has had its say, the worker that would run it."""
    routes = layout.routes()
    chunks = {layer: index for index, chunk in enumerate(layout.chunks) for layer in chunk.layers}
    owners = ((routes[chunks[layer]][micro_batch], heard) for (micro_batch, layer), heard in wanted.items())
    return [owner for owner, heard in owners if m.machine_of(owner) in heard]
