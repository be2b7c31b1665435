"""A worker's share of an evaluation: forward passes only, along the routes of a step, so between watched peers.

Whoever takes a letter sends a receipt, and a span waits for receipts, or a quick stage would fill a slow one's
memory. It cannot deadlock: every worker goes in rising order, so the lowest unfinished micro-batch always has room.
"""

from collections import deque
from dataclasses import dataclass, field
from functools import partial

from unbroken.exact.evaluation import Evaluation
from unbroken.exact.model import Model
from unbroken.exact.verdict import Losses
from unbroken.plan.layout import Layout
from unbroken.wire.messages import Turn
from unbroken.worker.mail import Key, Mail
from unbroken.worker.p2p import Send

_WINDOW = 2
"""Outputs of one span that may be on their way."""


@dataclass
class _Lane:
    """Our micro-batches in one span."""

    span: int
    left: deque[int]
    unreceipted: list[int] = field(default_factory=list)


class Evaluating:
    def __init__(self, model: Model, layout: Layout, mail: Mail, send: Send, turn: Turn, step: int) -> None:
        self._evaluation, self._device, self._send = Evaluation(model, step), model.device, send
        self._spans, self._routes, self._mail, self._turn = layout.spans, layout.routes(), mail, turn

    def run(self, micro_batches: int) -> Losses:
        lanes = [
            _Lane(span, deque(m for m in range(micro_batches) if self._owner(span, m) == self._mail.me))
            for span in reversed(range(len(self._spans)))
            if self._mail.me in self._routes[span]
        ]
        while any(lane.left or lane.unreceipted for lane in lanes):
            lane, receipt = self._mail.wait(self._turn.generation, partial(self._ready, lanes))
            if receipt is None:
                self._forward(lane, lane.left.popleft())
            else:
                self._mail.take(self._turn.generation, self._key("receipt", lane.span, receipt), self._device)
                lane.unreceipted.remove(receipt)
        return self._evaluation.losses

    def _ready(self, lanes: list[_Lane]) -> tuple[_Lane, int | None] | None:
        """A lane with the micro-batch whose receipt has come, or with None if its next pass can run."""
        for lane in lanes:
            for micro_batch in lane.unreceipted:
                if self._key("receipt", lane.span, micro_batch) in self._mail:
                    return lane, micro_batch
            has_room = lane.left and len(lane.unreceipted) < _WINDOW
            if has_room and (lane.span == 0 or self._key("inputs", lane.span, lane.left[0]) in self._mail):
                return lane, None
        return None

    def _forward(self, lane: _Lane, micro_batch: int) -> None:
        mail, generation, span = self._mail, self._turn.generation, lane.span
        inputs = mail.take(generation, self._key("inputs", span, micro_batch), self._device).tensors if span else ()
        if span:
            self._send(generation, self._owner(span - 1, micro_batch), self._key("receipt", span - 1, micro_batch))
        outputs = self._evaluation.forward(self._spans[span].layers, micro_batch, inputs)
        if span + 1 < len(self._spans):
            self._send(
                generation, self._owner(span + 1, micro_batch), self._key("inputs", span + 1, micro_batch), outputs
            )
            lane.unreceipted.append(micro_batch)

    def _owner(self, span: int, micro_batch: int) -> str:
        route = self._routes[span]
        return route[micro_batch % len(route)]

    def _key(self, what: str, span: int, micro_batch: int) -> Key:
        return ("held-out", what, self._turn.number, span, micro_batch)
