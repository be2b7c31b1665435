"""A stand-in for comm/transport.py: messages between workers, and the pings that tell whether a peer is in reach."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, TypeVar

from tests.simulation.world import DEADLINE
from unbroken.comm.messages import Flow, Path, SpeedTest, SpeedTestResult
from unbroken.comm.transport import Abandoned, Key, Message
from unbroken.numerics.tensors import Tensors

if TYPE_CHECKING:
    from tests.simulation.worker import Worker

T = TypeVar("T")
_UNHEARD = 0.6 * DEADLINE
"""Seconds of silence after which a peer is reported."""
_MISSED = 0.3 * DEADLINE


class Transport:
    """Messages take no time. A cut holds them up as TCP would, and a broken connection loses them."""

    def __init__(self, worker: "Worker") -> None:
        self.me, self.generation = worker.name, 0
        self.messages: dict[Key, Message] = {}
        self.lost = ""
        """A peer from which a message has gone missing. All later ones of this generation are then dropped."""
        self.peers: list[Worker] = []
        self.probed: list[Worker] = []
        self.unreachable: tuple[str, ...] = ()
        self.reached: tuple[str, ...] = ()
        self._worker, self._workers, self._network = worker, worker.run.workers, worker.run.network
        self._addresses: Mapping[str, str] = {}
        self._heard: dict[str, float] = {}
        self._connected_at = -DEADLINE
        self._held_up: list[tuple[Worker, Key, Message]] = []
        self._ahead: dict[Key, Message] = {}
        """Messages of the next generation."""
        self.flows: dict[str, Flow] = {}
        """For the next vote. Only a test that thins a link adds any."""

    # The interface of the real transport, for the training thread.

    def check(self, generation: int) -> None:
        if generation != self.generation:
            raise Abandoned

    @property
    def watched(self) -> set[str]:
        return {peer.name for peer in self.peers}

    def connect(self, generation: int, addresses: Mapping[str, str], peers: Iterable[str]) -> None:
        self.watch(generation, peers)
        self._connected_at = self._worker.clock.now
        self._addresses, self.probed = addresses, []
        self.unreachable = self.reached = ()

    def watch(self, generation: int, peers: Iterable[str]) -> None:
        self.check(generation)
        watched = sorted(set(peers) - {self.me})
        self._heard |= dict.fromkeys(set(watched) - {peer.name for peer in self.peers}, self._worker.clock.now)
        self.peers = [self._workers[peer] for peer in watched]
        self.unreachable = tuple(peer for peer in self.unreachable if peer in watched)

    def paths(self, sites: Mapping[str, str]) -> dict[str, Path]:
        """Messages take no time even between sites. But each seed claims a rate, which the planner then prices."""
        rate = (10**3, 10**6, 10**9)[self._worker.run.world.seed % 3]
        return dict.fromkeys(sites.values(), Path(rate, rate, 0.04, was_full=True))

    def held_flows(self) -> dict[str, Flow]:
        flows, self.flows = self.flows, {}
        return flows

    def introduce(self, peer: str, address: str) -> None:
        self._addresses = {**self._addresses, peer: address}
        self._worker.reach("sending to a learner")

    def is_remote(self, peer: str) -> bool:
        return False

    def yield_to_heartbeat(self) -> None:
        pass

    def send(self, generation: int, peer: str, key: Key, tensors: Tensors = (), note: bytes = b"") -> None:
        self._worker.trainer.before_send(key)
        if peer == self.me:  # This takes no connection, and is never lost.
            if generation == self.generation:
                self.messages[key] = Message(tensors, note)
            return
        self.check(generation)
        self._deliver(self._workers[self._addresses[peer]], key, Message(tuple([t.clone() for t in tensors]), note))

    def __contains__(self, key: Key) -> bool:
        return key in self.messages

    def __iter__(self) -> Iterator[Key]:
        return iter(list(self.messages))

    def wait(self, generation: int, ready: Callable[[], T | None]) -> T:
        while generation == self.generation:
            if (answer := ready()) is not None:
                return answer
            self._worker.training.wait()
        raise Abandoned

    def take(self, generation: int, key: Key, device: object) -> Message:
        return self.wait(generation, lambda: self.messages.pop(key, None))

    # For the worker's heartbeat.

    def begin(self, generation: int) -> None:
        if generation != self.generation:
            self.messages = self._ahead if generation == self.generation + 1 else {}
            self.generation, self._ahead, self.lost, self._held_up = generation, {}, "", []

    def ping(self, now: float) -> None:
        heard, held_up, self._held_up = self._heard, self._held_up, []
        for message in held_up:
            self._deliver(*message)
        for peer in self.peers + self.probed:
            if peer.running and (not self._network.cuts or self._is_pinged_by(peer)):
                heard[peer.name] = now
        judged = self.peers if now - self._connected_at >= _UNHEARD / 2 else []
        self.unreachable = tuple([peer.name for peer in judged if now - heard[peer.name] >= _UNHEARD])
        self.reached = tuple([p.name for p in self.probed if now - heard.get(p.name, -DEADLINE) < _UNHEARD / 2])

    def test_speed(self, test: SpeedTest) -> None:
        flows = {peer: self.time_filler(self._workers[peer], size) for peer, (_, size) in test.peers.items()}
        seconds, result = max(flow.seconds for flow in flows.values()), SpeedTestResult(test.seq, flows)
        self._worker.world.after(seconds, self._worker, setattr, self._worker.protocol, "speed_test", result)

    def time_filler(self, receiver: "Worker", size: int) -> Flow:
        return Flow(size, 0.0)

    def silences(self) -> dict[str, float]:
        now, heard = self._worker.clock.now, self._heard
        return {peer.name: now - heard[peer.name] for peer in self.peers if now - heard[peer.name] >= _MISSED}

    def _deliver(self, receiver: "Worker", key: Key, message: Message) -> None:
        if self._network.cuts and not self._network.reaches(self._worker, receiver):
            self._held_up.append((receiver, key, message))
        elif receiver.transport.generation == self.generation and not receiver.transport.lost:
            receiver.transport.messages[key] = message
            receiver.training.wake()
        elif receiver.transport.generation == self.generation - 1:
            receiver.transport._ahead[key] = message

    def _is_pinged_by(self, peer: "Worker") -> bool:
        reaches, me = self._network.reaches, self._worker
        return reaches(peer, me) and (me in peer.transport.peers or me in peer.transport.probed or reaches(me, peer))
