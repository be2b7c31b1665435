"""Chooses the route from a host to the coordinator: direct, or through one of its relays. It does no I/O.

A host keeps its route while answers arrive on it, and tries the others when they stop.
"""

import hashlib

from unbroken.comm import messages as m

# Lengths of silence, as fractions of the deadline.
_OVERDUE = 0.18  # A heartbeat's answer is overdue. Trying the second relay costs almost nothing.
_STRANDED, _SPREAD = 0.45, 0.1
"""By then the relays have had time to find a new coordinator, and the host still has time to reach one directly."""

_MANY_RELAYS = 6
"""With more, a host keeps two in reserve. Or the loss of an eighth would send one host in 64 over a cold path."""
_KEEPALIVE_SECONDS = 15  # On some networks, a path that is idle for 30 s takes seconds to reopen.


class RouteSelector:
    """One host's choice of route. `silence` is always the seconds since the current route last answered."""

    def __init__(self, host: str, jitter: float, deadline: float) -> None:
        self.known = m.RouteTable()
        self.relays: tuple[str, ...] = ()
        """This host's relays, the preferred one first. Empty in a small run, or if the host must connect directly."""
        self.taken: m.Route | None = None  # The current route.
        self.is_direct = True  # Whether the current route is direct.
        self._host, self._jitter, self._deadline = host, jitter, deadline
        self._dropped: set[str] = set()
        self._keepalive_at = 0.0

    @property
    def address(self) -> str:
        return self.taken.address if self.taken else ""

    def choose(self, known: m.RouteTable, alone: bool) -> None:
        """Picks the relays, or none if `alone`. Rendezvous hashing spreads hosts evenly, and a change moves few."""
        ranked = sorted(known.relays, key=lambda relay: hashlib.blake2s(f"{self._host} {relay}".encode()).digest())
        chosen = tuple(ranked[: 3 if len(ranked) > _MANY_RELAYS else 2])
        if not alone and set(chosen) != set(self.relays):
            self._keepalive_at = 0.0  # A relay announces a new coordinator only to hosts that it has heard from.
        self.known, self.relays = known, () if alone else chosen

    def to_try(self, now: float, silence: float) -> list[str]:
        """The relays that get the next heartbeat."""
        if self._is_suspected(silence) or now >= self._keepalive_at:
            self._keepalive_at = now + _KEEPALIVE_SECONDS * (1 - self._jitter / 2)
            return list(self.relays)
        return list(self.relays[:1])

    def dropped(self, address: str) -> None:
        self._dropped.add(address)

    def is_outdated(self, route: m.Route, direct: bool) -> bool:
        """Whether `route` is another relay, which still follows an older coordinator than the current route does."""
        taken = self.taken
        return (
            taken is not None and not direct and route.address != taken.address and route.generation < taken.generation
        )

    def answered(self, route: m.Route, direct: bool, silence: float) -> None:
        """Notes an answer on `route`, and switches to that route if it is better than the current one."""
        taken = self.taken
        self._dropped &= {*self.relays, self.address} - {route.address}
        preferred = route.address == self.relays[0] if self.relays else direct
        if taken is None and direct and not preferred and silence <= _OVERDUE * self._deadline:
            return  # When a large run starts, its workers must not all connect to the coordinator directly.
        if preferred or self._is_suspected(silence) or not self._leads_alike(route):
            if (
                route.address in self.relays
                and taken
                and taken.address in self.relays
                and taken.address != route.address
            ):
                # Demote a failed relay, which may answer at times.
                others = (relay for relay in self.relays if relay not in (route.address, taken.address))
                self.relays = route.address, *others, taken.address
            self.taken, self.is_direct = route, direct

    def overdue(self, silence: float) -> bool:
        return bool(self.relays) and self._is_suspected(silence)

    def stranded(self, silence: float) -> bool:
        """Whether the host must give up on its relays and connect directly."""
        return self._dropped.issuperset(self.relays) or silence > (_STRANDED + _SPREAD * self._jitter) * self._deadline

    def _leads_alike(self, route: m.Route) -> bool:
        """Whether `route` is a different route to the current coordinator."""
        return (
            self.taken is not None and route.address != self.taken.address and route.generation == self.taken.generation
        )

    def _is_suspected(self, silence: float) -> bool:
        return self.taken is None or self.taken.address in self._dropped or silence > _OVERDUE * self._deadline
