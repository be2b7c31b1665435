"""Chooses the route from a host to the coordinator: direct, or through one of its relays. It does no I/O.

A host keeps its route while answers arrive on it. When they stop, it asks its relays how they fare, which they answer
themselves, and it moves only to one that fares better. So a slow coordinator gets no further message or connection.

In a run that is too large for all hosts to connect to the coordinator, a host that has no live relay asks its siblings
for one (siblings.py). Failing that, it must wait for its *turn*. A turn lasts for a deadline, and is shared by about as
many hosts as one relay serves.
"""

import hashlib
import math

from unbroken.comm import messages as m

# Lengths of silence, as fractions of the deadline.
_OVERDUE = 0.18  # A heartbeat's answer is overdue.
_STRANDED, _SPREAD = 0.45, 0.1
"""By then the relays have had time to find a new coordinator, and the host still has time to reach one directly."""
_PROMPT = 0.03
"""A coordinator that answers a relay so soon is not the reason why a heartbeat's answer is overdue."""
_MUTE = 0.08
"""A relay that leaves an `Inquiry` unanswered for so long is taken for dead."""
_STATE_LASTS = 0.25
_REFUGE_LASTS = 3
"""A host that has fled a lost relay keeps its new one for up to twice so long. Tables list the lost for a while."""
_HOPELESS = 2
"""A relay that has waited for the coordinator for so long is no better than a dead one."""

_MANY_RELAYS = 6
"""With more, a host keeps two in reserve. Or the loss of an eighth would send one host in 64 over a cold path."""
_LAST_RESORTS = 9
"""A host whose own relays are dead tries so many. If half of all hosts are lost, one in 512 finds none."""
_MEMBERS_TURNS = 3
"""Hosts that have lost their relays need no proof, and their deadline is running. They take so many turns at once."""
_KEEPALIVE_SECONDS = 15  # On some networks, a path that is idle for 30 s takes seconds to reopen.


def _ranked(relays: tuple[str, ...], host: str) -> tuple[str, ...]:
    """Rendezvous hashing spreads hosts evenly, and a change of the relays moves few."""
    return tuple(sorted(relays, key=lambda relay: hashlib.blake2s(f"{host} {relay}".encode()).digest()))


def _has_turn(turns: int, place: float, deadlines: float) -> bool:
    """For a host that has waited for so many `deadlines`. Its `place` is in [0, 1)."""
    return int(deadlines) % turns == int(place * turns)


def door(table: m.RouteTable, place: float, deadlines: float) -> str:
    """Where a starting host should take its proof, when it has waited for so many `deadlines`. Empty if nowhere yet.

    The first hosts of a large run become its relays, and each relay makes room for twice its share of the others.
    A host tries its relays in the order in which it will use them, each for a deadline.
    """
    has_room = place * table.turns < 2 * len(table.relays)
    relays_have_failed = deadlines > _HOPELESS or not has_room
    if table.turns == 1 or (relays_have_failed and _has_turn(table.turns, place, deadlines)):
        return table.coordinator
    if not has_room:
        return ""
    relays = _ranked(table.relays, str(place))
    return relays[int(deadlines) % len(relays)]


class RouteSelector:
    """One host's choice of route. `silence` is always the seconds since the current route last answered."""

    def __init__(self, host: str, jitter: float, deadline: float) -> None:
        """`host` decides which relays it gets."""
        self.known = m.RouteTable()
        self.relays: tuple[str, ...] = ()
        """This host's relays, the preferred one first. Empty in a small run, or if the host must connect directly."""
        self.taken: m.Route | None = None  # The current route.
        self.is_direct = True  # Whether the current route is direct.
        self.fled = ""
        """A relay that this host has just left for its silence. The reader clears it."""
        self._host, self._jitter, self._deadline = host, jitter, deadline
        self._dropped: set[str] = set()
        self._keepalive_at = 0.0
        self._asked_at: dict[str, float] = {}
        """When each relay was sent the first `Inquiry` that it has yet to answer."""
        self._states: dict[str, tuple[m.RelayState, float]] = {}
        """Each relay's last answer, and when that came."""
        self._unserved_since, self._is_alone = math.inf, False
        self._refuge, self._refuge_until = "", math.inf
        self._online_since = math.inf
        """Since when the current route has been silent, although the host's network works."""

    @property
    def address(self) -> str:
        return self.taken.address if self.taken else ""

    @property
    def is_unserved(self) -> bool:
        """Whether none of its relays lived and had hope of a coordinator, at the last `review`."""
        return self._unserved_since < math.inf

    def choose(self, known: m.RouteTable, alone: bool) -> None:
        """Picks the relays, or none if `alone`."""
        self.known, self._is_alone = known, alone
        ranked = _ranked(known.relays, self._host)
        if self._refuge:
            ranked = self._refuge, *(relay for relay in ranked if relay != self._refuge)
        chosen = () if alone else ranked[: self._usual_relays]
        if set(chosen) != set(self.relays):
            self._keepalive_at = 0.0  # A relay announces a new coordinator only to hosts that it has heard from.
        self.relays = chosen
        self._forget_others()

    def flee_to(self, relay: str, now: float) -> None:
        """Moves to a relay that is known to live, even if that has no coordinator. The workers can then connect."""
        self.fled = self.address
        self._refuge, self._refuge_until = relay, now + _REFUGE_LASTS * (1 + self._jitter) * self._deadline
        self.relays = (relay, *(other for other in self.relays if other != relay))[: self._usual_relays]
        self.taken = m.Route(relay, self.taken.generation) if self.taken else None
        self._dropped.discard(relay)
        self._asked_at.pop(relay, None)
        self._forget_others()

    def _has_lost(self, relay: str, now: float) -> bool:
        return relay in self._dropped or now - self._asked_at.get(relay, now) > _MUTE * self._deadline

    @property
    def was_hung_up_on(self) -> bool:
        """Whether the current relay has closed its connection, which shows that the host's own network works."""
        return self.address in self._dropped

    def live_relay(self, now: float, silence: float) -> str:
        """The current one, or else another that has just shown that it lives. Empty if there is none."""
        if not (self._is_suspected(silence) and self._has_lost(self.address, now)):
            return self.address
        others = (relay for relay in self.relays if self._state(relay, now) and not self._has_lost(relay, now))
        return next(others, "")

    def to_ask(self, now: float, silence: float) -> list[str]:
        """The relays that get an `Inquiry` with the next heartbeat."""
        if not (self._is_suspected(silence) or now >= self._keepalive_at):
            return []
        self._keepalive_at = now + _KEEPALIVE_SECONDS * (1 - self._jitter / 2)
        asked = sorted({*self.relays, "" if self.is_direct else self.address} - {""})
        self._asked_at = dict.fromkeys(asked, now) | self._asked_at
        return asked

    def hear_relay(self, address: str, state: m.RelayState, now: float) -> None:
        self._asked_at.pop(address, None)
        self._dropped -= {address} - {self.address}
        self._states[address] = state, now

    def to_try(self, now: float, silence: float) -> list[str]:
        """The relays that get the next heartbeat: the preferred one, and at most one that fares better."""
        better = (relay for relay in self.relays[1:] if relay != self.address and self._is_better(relay, now, silence))
        return [*self.relays[:1], *sorted(better, key=lambda relay: self._states[relay][0].lag)[:1]]

    def dropped(self, address: str) -> None:
        self._dropped.add(address)
        self._states.pop(address, None)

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
            if route.address in self.relays and route.address != self.address:
                # Demote a failed relay, which may answer at times.
                others = sorted(self.relays, key=lambda relay: (relay != route.address, relay == self.address))
                self.relays = tuple(others)
                self._refuge = self._refuge and route.address
            if not self.is_direct and route.address != self.address and self._is_suspected(silence):
                self.fled = self.address
            self.taken, self.is_direct, self._unserved_since = route, direct, math.inf
            self.relays = self.relays[: self._usual_relays]
            self._forget_others()

    def overdue(self, silence: float) -> bool:
        return bool(self.relays) and self._is_suspected(silence)

    def stranded(self, silence: float) -> bool:
        """Whether the host's relays lead to no coordinator, so that it must look for one itself."""
        keeps_its_relay = self.known.turns > 1 and not (self.is_direct or self._is_alone)  # Even an unlisted one.
        relays = (*self.relays, self.address) if keeps_its_relay else self.relays
        return self._dropped.issuperset(relays) or silence > (_STRANDED + _SPREAD * self._jitter) * self._deadline

    def note_network(self, now: float) -> None:
        """Something has answered this host, so its own network works."""
        self._online_since = min(self._online_since, now)

    def review(self, now: float, silence: float) -> bool:
        """For a host of a large run that has no direct route. Returns whether it may dial the coordinator now."""
        if now > self._refuge_until and not self._is_suspected(silence):
            self._refuge, self._refuge_until = "", math.inf
            self.choose(self.known, self._is_alone)
        states = (state for relay in self._states if (state := self._state(relay, now)))
        is_stranded = self.stranded(silence)
        is_unserved = is_stranded and all(state.lag >= _HOPELESS * self._deadline for state in states)
        # A host's last live relay may be cut off from the coordinator. Only another relay can show that.
        needs_more = is_unserved or (is_stranded and sum(bool(self._state(relay, now)) for relay in self.relays) < 2)
        if not self._is_suspected(silence):
            self._online_since = math.inf
        elif any(self._state(relay, now) for relay in self._states):
            self.note_network(now)
        # When an outage ends, its own relays are about to answer. All hosts would dial nine, and keep those from it.
        is_online = now - self._online_since > _MUTE * self._deadline
        is_online |= is_unserved and self._dropped.issuperset(self.relays)  # No outage closes connections.
        if needs_more and is_online and len(self.relays) < min(_LAST_RESORTS, len(self.known.relays)):
            # One that still has a relay tries one more at a time. In a failover, half of all hosts may be such.
            most = _LAST_RESORTS if is_unserved else len(self.relays) + 1
            self.relays = tuple(dict.fromkeys(self.relays + _ranked(self.known.relays, self._host)))[:most]
            self._online_since = now
        if not is_unserved:
            self._unserved_since = math.inf
            return False
        self._unserved_since = min(self._unserved_since, now)
        turns = math.ceil(self.known.turns / _MEMBERS_TURNS)
        return _has_turn(turns, self._jitter, (now - self._unserved_since) / self._deadline)

    @property
    def _usual_relays(self) -> int:
        return 3 if len(self.known.relays) > _MANY_RELAYS else 2

    def _forget_others(self) -> None:
        own = {*self.relays, self.address}
        self._asked_at = {relay: time for relay, time in self._asked_at.items() if relay in own}
        self._states = {relay: state for relay, state in self._states.items() if relay in own}

    def _state(self, relay: str, now: float) -> m.RelayState | None:
        """None if the relay has not just shown that it lives."""
        state, heard_at = self._states.get(relay, (None, -math.inf))
        return state if now - heard_at < _STATE_LASTS * self._deadline else None

    def _is_better(self, relay: str, now: float, silence: float) -> bool:
        state, own = self._state(relay, now), self.address or self.relays[0]
        generation = self.taken.generation if self.taken else 0
        if state is None or state.generation < generation:
            return False
        is_prompt = state.lag < _PROMPT * self._deadline
        if own not in self._dropped and silence <= _OVERDUE * self._deadline:
            return is_prompt and state.generation > generation > 0
        if is_prompt or self._has_lost(own, now) or own == self.known.coordinator:
            return True
        own_state = self._state(own, now)
        return own_state is not None and 2 * state.lag + _OVERDUE * self._deadline < own_state.lag

    def _leads_alike(self, route: m.Route) -> bool:
        """Whether `route` is a different route to the current coordinator."""
        return (
            self.taken is not None and route.address != self.taken.address and route.generation == self.taken.generation
        )

    def _is_suspected(self, silence: float) -> bool:
        return self.taken is None or self.taken.address in self._dropped or silence > _OVERDUE * self._deadline
