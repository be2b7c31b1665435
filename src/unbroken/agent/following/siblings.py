"""How the hosts of a large run replace their lost relays by themselves, with no coordinator and no etcd.

A relay tells the hosts behind it, its *siblings*, of each other, in the order of their arrival. A host whose relays are
all mute is an *orphan*. It asks its elder siblings for a relay, and each names the one that it uses. The eldest that is
left has nobody to ask, so it starts a relay, and *stands in* for the lost one.

Whichever hosts are lost, a coordinator thus gets at most one stand-in for each lost relay. And a host stands in only
once another has asked it, so an outage of the whole network, in which every host is an orphan, makes none.
"""

import math
from collections.abc import Callable

import zmq

from unbroken.comm import messages as m
from unbroken.comm.listener import RoutingId
from unbroken.comm.sockets import Connection, Network

# Durations, as multiples of --deadline.
_PATIENCE = 0.06
"""An elder that leaves a `Plea` unanswered for so long is taken for lost."""
_REPEAT, _MAX_RECOVERY = 0.1, 0.55
_LASTS = 0.25
"""For so long, a `Plea` or a `Referral` shows that its sender lives."""

_HEIRS = 2
"""Paths to the eldest siblings are kept open. The others are asked only if none of these answers."""
_KEEPALIVE_SECONDS = 15  # On some networks, a path that is idle for 30 s takes seconds to reopen.


class Siblings:
    def __init__(
        self,
        address: str,
        network: Network,
        poller: zmq.Poller,
        reply: Callable[[RoutingId, m.Referral], None],
        deadline: float,
    ) -> None:
        """This host takes pleas at `address`, and answers them by `reply`."""
        self._address, self._network, self._poller = address, network, poller
        self._reply, self._deadline = reply, deadline
        self._roster: tuple[str, ...] = ()
        self._elders: tuple[str, ...] = ()
        self.is_eldest = False
        """Such a host keeps its paths to the watchers open, as a relay does."""
        self._lines: dict[str, Connection[m.Referral | m.RollCall]] = {}
        self._sent_at: dict[str, float] = {}
        self._now, self._orphaned_at, self._all_asked_at = 0.0, math.inf, math.inf
        self._referrals: dict[str, tuple[str, float]] = {}
        """By elder: the relay that it named, if any, and when."""
        self._pleas: dict[RoutingId, tuple[float, str | None]] = {}
        """By younger sibling: when it last asked, and the relay that it has been told of since."""
        self._first_plea_at = 0.0

    @property
    def referral(self) -> str:
        """The relay that the eldest of the answering siblings names. Empty if there is none."""
        named = (self._referrals[elder][0] for elder in self._elders if elder in self._referrals)
        return next(filter(None, named), "")

    @property
    def has_no_elder(self) -> bool:
        """Whether this host is an orphan, and no elder sibling is left."""
        if self._orphaned_at == math.inf or self._referrals or not self._roster:
            return False
        return not self._elders or self._now - self._all_asked_at > _PATIENCE * self._deadline

    @property
    def must_stand_in(self) -> bool:
        """A plea that comes late may mark the end of an outage. TCP then holds other messages up for as long again."""
        if not (self.has_no_elder and self._pleas):
            return False
        unasked = min(self._first_plea_at - self._orphaned_at, _MAX_RECOVERY * self._deadline)
        return self._now - self._first_plea_at >= max(unasked, _PATIENCE * self._deadline * bool(self._elders))

    def meet(self, siblings: tuple[str, ...]) -> None:
        if self._address in siblings:
            self._roster = siblings

    def hear_plea(self, route: RoutingId, plea: m.Plea) -> None:
        if plea.is_urgent:
            self._first_plea_at = self._first_plea_at if self._pleas else self._now
            self._pleas[route] = self._now, None

    def tend(self, now: float, is_relayed: bool, is_orphan: bool) -> None:
        """Asks the elders, and reads their answers."""
        self._now, recent = now, now - _LASTS * self._deadline
        has_siblings = is_relayed and bool(self._roster)
        self._elders = self._roster[: self._roster.index(self._address)] if has_siblings else ()
        self.is_eldest = has_siblings and not self._elders
        for elder, line in self._lines.items():
            for message in line.receive():
                if isinstance(message, m.Referral):  # An elder that is a watcher also calls the roll on this line.
                    self._referrals[elder] = message.relay, now
        self._referrals = {elder: told for elder, told in self._referrals.items() if is_orphan and told[1] > recent}
        self._pleas = {route: plea for route, plea in self._pleas.items() if plea[0] > recent}
        if not is_orphan:
            self._orphaned_at = self._all_asked_at = math.inf
        elif self._orphaned_at == math.inf:
            self._orphaned_at = now
            self._sent_at.clear()
        heirs_are_lost = not self._referrals and now - self._orphaned_at > _PATIENCE * self._deadline
        if is_orphan and (heirs_are_lost or len(self._elders) <= _HEIRS):
            self._all_asked_at = min(self._all_asked_at, now)
        self._dial(self._elders if self._all_asked_at <= now else self._elders[:_HEIRS])
        interval = _REPEAT * self._deadline if is_orphan else _KEEPALIVE_SECONDS
        for elder, line in self._lines.items():
            if now - self._sent_at.get(elder, -math.inf) > interval:
                self._sent_at[elder] = now
                line.send(m.Plea(is_urgent=is_orphan))

    def answer(self, relay: str) -> None:
        """Names `relay` to the siblings that ask. An empty one tells them that this host lives, and is looking too."""
        for route, (asked_at, told) in list(self._pleas.items()):
            if told != relay:
                self._pleas[route] = asked_at, relay
                self._reply(route, m.Referral(relay))

    def _dial(self, wanted: tuple[str, ...]) -> None:
        for elder in sorted(self._lines.keys() - wanted):
            line = self._lines.pop(elder)
            self._poller.unregister(line.socket)
            line.close()
            self._sent_at.pop(elder, None)
        for elder in wanted:
            if elder not in self._lines:
                self._lines[elder] = self._network.line(elder, m.Referral | m.RollCall)
                self._poller.register(self._lines[elder].socket, zmq.POLLIN)
