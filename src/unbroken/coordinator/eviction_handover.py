"""Makes each eviction appear once in the history, although its coordinator may fail at any moment.

No coordinator can know that an event has reached both the hosts and the store. So the roster carries the events that
are not yet written, and a successor writes them again. It also carries the key that each worker's next event will have,
by which readers recognise an eviction that two coordinators have reported. Keys rise with time, so readers also
recognise a report that rests on an outdated roster: see `is_repeated` in events.py.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from unbroken.comm.messages import Roster
from unbroken.coordinator.effects import EffectQueue, Record
from unbroken.events import Evicted

_MAX_UNWRITTEN = 1000


class EvictionHandover:
    def __init__(self, generation: int, out: EffectQueue) -> None:
        self._generation, self._out = generation, out
        self._counts: Counter[str] = Counter()
        self._inherited: dict[str, str] = {}
        """The earlier coordinators' keys, for the workers that this one has not heard."""
        self._unwritten: dict[int, Evicted] = {}
        """By their number among the evictions in this coordinator's log."""
        self._logged = 0

    def report(self, worker: str, reason: str) -> None:
        self._out.emit(event := Evicted(self._out.wall, worker, reason, self._key(worker)))
        self._keep(event)
        self._counts[worker] += 1
        self.forget_key(worker)

    def forget_key(self, worker: str) -> None:
        self._inherited.pop(worker, None)

    def written(self, count: int) -> None:
        """So many of this coordinator's evictions are in the store."""
        self._unwritten = {number: event for number, event in self._unwritten.items() if number > count}

    def inherit(self, roster: Roster, awaited: Iterable[str]) -> None:
        """A worker whose eviction is withheld is no longer awaited. It keeps its key, unless this roster lists it."""
        listed = (w for w in (*awaited, *self._inherited) if w in roster.responsive or w in roster.silent)
        self._inherited |= {worker: roster.keys.get(worker, _key(roster.generation, 0)) for worker in listed}
        for event in roster.unwritten:
            self._out.request(Record(copy := replace(event, is_copy=True)))
            self._keep(copy)

    def add_to(self, roster: Roster) -> Roster:
        unusual = (w for w in (*roster.responsive, *roster.silent) if w in self._inherited or w in self._counts)
        return replace(roster, keys={w: self._key(w) for w in unusual}, unwritten=tuple(self._unwritten.values()))

    def _key(self, worker: str) -> str:
        return self._inherited.get(worker) or _key(self._generation, self._counts[worker])

    def _keep(self, event: Evicted) -> None:
        self._logged += 1
        self._unwritten[self._logged] = event
        self._unwritten.pop(self._logged - _MAX_UNWRITTEN, None)


def _key(generation: int, earlier_evictions: int) -> str:
    return f"{generation:x}.{earlier_evictions}"
