"""Which way a host and its workers take to the coordinator: straight, or through one of two relays.

No sockets or clocks. A host keeps to a way for as long as answers come by it, and tries the others when they do not.
"""

import hashlib

from unbroken.wire import messages as m

# As shares of the deadline.
_OVERDUE = 0.18
"""A heartbeat's answer should have come. To try the second relay costs next to nothing."""
_STRANDED, _SPREAD = 0.45, 0.1
"""Then the relays have had the time to find a new coordinator, and there is still time to reach one without them."""

_WARM_SECONDS = 15
"""On some networks, a path that has been idle for 30 s takes seconds to open."""


class Ways:
    def __init__(self, host: str, luck: float, deadline: float) -> None:
        self.known = m.Directions()
        self.relays: tuple[str, ...] = ()
        """Ours, the first being preferred. None in a small run, or for a host that must hear the coordinator itself."""
        self.taken: m.Way | None = None
        self.straight = True
        """Whether the way taken is through no relay."""
        self._host, self._luck, self._deadline = host, luck, deadline
        self._dropped: set[str] = set()
        self._warm_at = 0.0

    def choose(self, known: m.Directions, alone: bool) -> None:
        """Each host ranks the relays by a hash, so that all get a like share and a change moves few."""
        ranked = sorted(known.relays, key=lambda relay: hashlib.blake2s(f"{self._host} {relay}".encode()).digest())
        if not alone and set(ranked[:2]) != set(self.relays):
            self._warm_at = 0.0  # A relay tells of a new coordinator only those that it has heard from.
        self.known, self.relays = known, () if alone else tuple(ranked[:2])

    def to_try(self, now: float, silence: float) -> list[str]:
        """The relays that get the next heartbeat."""
        if self._in_doubt(silence) or now >= self._warm_at:
            self._warm_at = now + _WARM_SECONDS * (1 - self._luck / 2)
            return list(self.relays)
        return list(self.relays[:1])

    def dropped(self, address: str) -> None:
        self._dropped.add(address)

    def is_outdated(self, way: m.Way, straight: bool) -> bool:
        """Whether it is another relay, which still follows an earlier coordinator than ours does."""
        taken = self.taken
        return taken is not None and not straight and way.address != taken.address and way.generation < taken.generation

    def answered(self, way: m.Way, straight: bool, silence: float) -> None:
        """Takes this way if it is better than the present one."""
        taken = self.taken
        self._dropped &= {*self.relays, taken.address if taken else ""} - {way.address}
        preferred = way.address == self.relays[0] if self.relays else straight
        if taken is None and straight and not preferred and silence <= _OVERDUE * self._deadline:
            return  # The workers of a starting crowd should not all dial the coordinator first.
        if preferred or self._in_doubt(silence) or not self._leads_alike(way):
            if way.address in self.relays and taken and taken.address in self.relays and taken.address != way.address:
                self.relays = way.address, taken.address  # One that has failed us may answer now and then.
            self.taken, self.straight = way, straight

    def overdue(self, silence: float) -> bool:
        return bool(self.relays) and self._in_doubt(silence)

    def stranded(self, silence: float) -> bool:
        """Whether it has to do without relays."""
        return self._dropped.issuperset(self.relays) or silence > (_STRANDED + _SPREAD * self._luck) * self._deadline

    def _leads_alike(self, way: m.Way) -> bool:
        """Whether it is another way to the coordinator that we have."""
        return self.taken is not None and way.address != self.taken.address and way.generation == self.taken.generation

    def _in_doubt(self, silence: float) -> bool:
        return self.taken is None or self.taken.address in self._dropped or silence > _OVERDUE * self._deadline
