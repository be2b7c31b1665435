"""Routes activations and their gradients between passes, also when a micro-batch is offloaded to a peer replica.

plan/offload.py decides when it is. Inputs always go to the planned owner, who alone may pass them on, and the result
returns through the owner. So each micro-batch counts once in each chunk, and the neighbouring stages need not know.
"""

from collections import Counter
from collections.abc import Container, Sequence
from typing import cast

import msgspec
import torch

from unbroken.comm.backend import Backend
from unbroken.comm.messages import Repair, SequenceNumber
from unbroken.comm.transport import Key, Transport
from unbroken.numerics.tensors import Tensors
from unbroken.plan.layout import Routes
from unbroken.plan.offload import LoadReport, Offloader
from unbroken.plan.schedule import Pass, PassKind
from unbroken.worker.attempt import Attempt

_LOAD_REPORT: msgspec.msgpack.Decoder[LoadReport] = msgspec.msgpack.Decoder(LoadReport)
_KINDS = tuple(PassKind)
_PassKeys = list[tuple[int, int, int, int]]


class LoadReports:
    """Carries load reports between a worker and its peer replicas, in order, throughout one generation."""

    def __init__(self, transport: Transport, generation: int, names: Sequence[str]) -> None:
        self.names = names
        self._transport, self._generation = transport, generation
        self._sent: Counter[str] = Counter()
        self._received: Counter[str] = Counter()

    def send(self, peer: str, report: LoadReport) -> None:
        key = ("load", self._transport.me, self._sent[peer])
        self._transport.send(self._generation, peer, key, note=msgspec.msgpack.encode(report))
        self._sent[peer] += 1

    def next_sender(self) -> str | None:
        """A peer replica whose next report has arrived."""
        return next((peer for peer in self.names if ("load", peer, self._received[peer]) in self._transport), None)

    def receive(self, peer: str, device: torch.device) -> LoadReport:
        message = self._transport.take(self._generation, ("load", peer, self._received[peer]), device)
        self._received[peer] += 1
        return _LOAD_REPORT.decode(message.note)


class Router:
    """Receives each pass's inputs and sends its outputs, for one step. A pass is `in` it once its inputs are here."""

    def __init__(
        self,
        transport: Transport,
        backend: Backend,
        seq: SequenceNumber,
        routes: Routes,
        repair: Repair | None,
        load_reports: LoadReports,
        offloads: Offloader,
        device: torch.device,
    ) -> None:
        self.seq, self.offloads = seq, offloads
        self.awaited: set[Pass] = set()
        """The previous stage's backward passes whose inputs a peer replica is computing for this worker."""
        self._transport, self._backend, self._device = transport, backend, device
        self._routes, self._repair, self._load_reports = routes, repair, load_reports
        self._offload_gradients: Tensors = ()
        """The inputs of the backward pass of the offloaded micro-batch that this worker is running."""

    def __contains__(self, pass_: object) -> bool:
        return isinstance(pass_, Pass) and self._key(pass_) in self._transport

    def arrived(self) -> list[Pass]:
        """The passes whose inputs are here."""
        number = self.seq.number
        keys = [key for key in self._transport if key[0] == number and len(key) == 4 and type(key[1]) is int]
        return [Pass(chunk, micro_batch, _KINDS[kind]) for _, chunk, micro_batch, kind in cast(_PassKeys, keys)]

    def take(self, pass_: Pass) -> Tensors:
        """The inputs of a pass.

        For an offloaded micro-batch the inputs of both passes are taken at once, since a quiesce empties the transport.
        """
        if self.offloads.sender_of(pass_) and pass_.chunk < len(self._routes) - 1:
            if pass_.kind == PassKind.BACKWARD:
                gradients, self._offload_gradients = self._offload_gradients, ()
                return gradients
            if pass_.kind == PassKind.FORWARD:
                self._offload_gradients = self._take(pass_._replace(kind=PassKind.BACKWARD))
        return self._take(pass_)

    def send(self, pass_: Pass, inputs: Tensors, made_by: Pass | None = None) -> None:
        """Sends `inputs` to the worker that runs `pass_`, or to the micro-batch's owner if `made_by` was offloaded."""
        receiver, me = self._receiver(pass_), self._transport.me
        if made_by and made_by.chunk == pass_.chunk:  # The backward pass starts from the loss.
            receiver = me
        elif made_by and (owner := self.offloads.sender_of(made_by)):
            if pass_.kind == PassKind.FORWARD:
                return  # The owner sent these activations before it offloaded the micro-batch.
            receiver = owner
        if not self._done_before_repair(pass_):
            self._send(receiver, pass_, inputs)

    def has_offload_work(self) -> bool:
        """Whether `do_offload_work` has anything to do."""
        arrived = self._load_reports.next_sender() is not None or any(map(self.__contains__, self.awaited))
        return arrived or self.offloads.has_news or self.offloads.choose(self.arrived) is not None

    def do_offload_work(self, attempt: Attempt) -> None:
        """Reads load reports, forwards the results of offloaded micro-batches, and offloads more if that pays."""
        while (peer := self._load_reports.next_sender()) is not None:
            self.offloads.receive(peer, self._load_reports.receive(peer, self._device))
        for pass_ in [pass_ for pass_ in self.awaited if pass_ in self]:
            self.awaited.remove(pass_)
            self.send(pass_, self._take(pass_))
        while move := self.offloads.choose(self.arrived):
            self.offloads.give(move)
            self._offload(move.peer, move.pass_, attempt)
        self.send_load_reports()

    def send_load_reports(self) -> None:
        for peer, report in self.offloads.reports_to_send():
            self._load_reports.send(peer, report)

    def withdraw_requests(self) -> None:
        """Ends a step in which an offer of help may still be on its way."""
        for peer, report in self.offloads.last_reports():
            self._load_reports.send(peer, report)

    def unfinished_offload(self, done: Container[Pass]) -> tuple[Pass, Tensors] | None:
        """The backward pass of an offloaded micro-batch that must still run after a quiesce, with its inputs.

        Left half done, that micro-batch would exceed the in-flight limit throughout the repair.
        """
        for offload in self.offloads.senders:
            if Pass(*offload, PassKind.FORWARD) in done and (backward := Pass(*offload, PassKind.BACKWARD)) not in done:
                return backward, self._offload_gradients
        return None

    def _offload(self, peer: str, pass_: Pass, attempt: Attempt) -> None:
        """`pass_` is the micro-batch's next pass. If that is a backward pass, the peer redoes the forward pass too."""
        forward, inputs = pass_._replace(kind=PassKind.FORWARD), {pass_: self._take(pass_)}
        if pass_ != forward:
            inputs[forward] = attempt.forget(forward)
        for which, tensors in inputs.items():
            if which.chunk or which != forward:  # The first chunk loads its own inputs.
                self._send(peer, which, tensors)
        upstream = Pass(pass_.chunk - 1, pass_.micro_batch, PassKind.BACKWARD)
        if pass_.chunk and not self._done_before_repair(upstream) and self._receiver(upstream) != self._transport.me:
            self.awaited.add(upstream)

    def _receiver(self, pass_: Pass) -> str:
        return self._routes[pass_.chunk][pass_.micro_batch]

    def _done_before_repair(self, pass_: Pass) -> bool:
        """Whether the pass was finished before the fault that this step repairs, and so needs no inputs."""
        return self._repair is not None and self._repair.is_done(pass_)

    def _take(self, pass_: Pass) -> Tensors:
        if pass_.kind == PassKind.WEIGHTS or (pass_.kind, pass_.chunk) == (PassKind.FORWARD, 0):
            return ()
        return self._transport.take(self.seq.generation, self._key(pass_), self._device).tensors

    def _send(self, receiver: str, pass_: Pass, inputs: Tensors) -> None:
        self._backend.send(self.seq.generation, receiver, self._key(pass_), inputs)

    def _key(self, pass_: Pass) -> Key:
        return (self.seq.number, pass_.chunk, pass_.micro_batch, int(pass_.kind))
