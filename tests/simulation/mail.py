"""worker/mail.py: letters between workers, and the pings that tell whether a peer is in reach."""

from collections.abc import Container, Hashable, Iterable
from typing import TYPE_CHECKING, Any

from tests.simulation.world import DEADLINE, Activity

if TYPE_CHECKING:
    from tests.simulation.worker import Worker

_UNHEARD = 0.6 * DEADLINE
_GAP = 0.25 * DEADLINE
"""Between two messages of a watched peer that has no data for us."""


class Abandoned(Exception):
    pass


class Mail:
    def __init__(self, worker: "Worker") -> None:
        self.generation = 0
        self.letters: dict[Hashable, Any] = {}
        self.lost = False
        self.peers: list[Worker] = []
        self.probed: list[Worker] = []
        self.unheard: tuple[str, ...] = ()
        self.reached: tuple[str, ...] = ()
        self._worker, self._network = worker, worker.run.network
        self._heard: dict[str, float] = {}
        self._answering: set[str] = set()
        self._held_up: list[tuple[str, Hashable, Any]] = []

    def begin(self, generation: int) -> None:
        if generation != self.generation:
            self.generation, self.letters, self.lost, self._held_up = generation, {}, False, []

    def check(self, generation: int) -> None:
        if generation != self.generation:
            raise Abandoned

    def connect(self, generation: int, peers: Iterable[str]) -> None:
        self.check(generation)
        now, known = self._worker.clock.now, {peer.name for peer in self.peers}
        for peer in peers:
            self._heard[peer] = max(self._heard[peer] if peer in known else now, now - _UNHEARD / 2)
        self.peers, self.probed = [self._worker.run.workers[peer] for peer in sorted(peers)], []
        self.unheard = self.reached = ()
        self._answering = set()

    def watch(self, generation: int, peers: Iterable[str]) -> None:
        self.check(generation)
        for peer in sorted(set(peers) - {peer.name for peer in self.peers}):
            self._heard[peer] = self._worker.clock.now
            self.peers.append(self._worker.run.workers[peer])

    def send(self, generation: int, name: str, key: Hashable, letter: Any) -> None:
        """A cut holds a letter up, as TCP would. One to ourselves takes no connection, and is never lost."""
        self.check(generation)
        taker = self._worker.run.workers[name]
        if self._network.cuts and taker is not self._worker and not self._network.reaches(self._worker, taker):
            self._held_up.append((name, key, letter))
        elif taker.mail.generation == generation and (taker is self._worker or not taker.mail.lost):
            taker.mail.letters[key] = letter
            taker.training.wake()

    def wait(self, generation: int) -> Activity[None]:
        self.check(generation)
        yield None
        self.check(generation)

    def take(self, generation: int, key: Hashable) -> Activity[Any]:
        self.check(generation)
        while key not in self.letters:
            yield from self.wait(generation)
        return self.letters.pop(key)

    def in_touch(self, team: Container[str]) -> bool:
        network = self._network
        cut = network.cuts and any(p.name in team and not network.reaches(p, self._worker) for p in self.peers)
        return not (self.lost or cut)

    def ping(self, now: float) -> None:
        heard, held_up, self._held_up = self._heard, self._held_up, []
        for letter in held_up:
            self.send(self.generation, *letter)
        for peer in self.peers + self.probed:
            if peer.running and (not self._network.cuts or self._is_pinged_by(peer)):
                seldom = peer.name in self._answering and peer not in self.probed
                heard[peer.name] = max(heard[peer.name], now - now % _GAP) if seldom else now
                self._answering.add(peer.name)
        self.unheard = tuple([peer.name for peer in self.peers if now - heard[peer.name] >= _UNHEARD])
        self._answering.difference_update(self.unheard)
        self.reached = tuple([p.name for p in self.probed if now - heard.get(p.name, -DEADLINE) < _UNHEARD / 2])

    def hears(self) -> tuple[str, ...]:
        return tuple(peer.name for peer in self.peers if peer.name in self._answering)

    def _is_pinged_by(self, peer: "Worker") -> bool:
        reaches, me = self._network.reaches, self._worker
        return reaches(peer, me) and (me in peer.mail.peers or me in peer.mail.probed or reaches(me, peer))
