"""A worker's place in one layout: its lanes, its neighbours and its sums. It computes steps."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from unbroken.exact.facts import Facts
from unbroken.exact.model import Model
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.exact.tensors import Tensors
from unbroken.plan.costs import Costs
from unbroken.plan.layout import Layout
from unbroken.plan.schedule import Agenda, Kind, Pass, lanes
from unbroken.wire.messages import Assign, Repair, Turn
from unbroken.wire.settings import Settings
from unbroken.worker.attempt import Attempt
from unbroken.worker.exchange import Exchange
from unbroken.worker.mail import Key, Mail
from unbroken.worker.torch_exchange import Shelf, make_exchange
from unbroken.worker.trace import Trace


@dataclass(frozen=True)
class Share:
    """Some parts, and all who hold them."""

    parts: tuple[str, ...]
    holders: tuple[str, ...]
    spans: frozenset[int]
    """Those of our spans that add to their gradients."""


class Seat:
    def __init__(
        self,
        model: Model,
        facts: Facts,
        order: Assign,
        mail: Mail,
        shelf: Shelf,
        settings: Settings,
        earlier: Attempt | None,
    ) -> None:
        """An `earlier` attempt is taken up again by the first step, as `order.repair` says."""
        layout = self.layout = order.layout
        self.stage = layout.stage_of(mail.me)
        self.shares = _shares(facts, layout, self.stage)
        self.attempt = earlier
        costs = Costs(facts)
        self.room = settings.memory - costs.stage_memory(layout, self.stage)
        """Bytes to spare."""
        self._repairable = settings.repair and self.room >= costs.repair_memory(layout, self.stage)
        self.room -= self._repairable * costs.repair_memory(layout, self.stage)
        self._model, self._mail, self._generation, self._repair = model, mail, order.turn.generation, order.repair
        self._splittable = {index for index, layer in enumerate(facts.layers) if layer.deferrable}
        self._spans = [index for index, span in enumerate(layout.spans) if span.stage == self.stage]
        self._routes = layout.routes()
        self._lanes = lanes(layout, self._routes, self._spans)[mail.me]
        batches, parts = facts.order.micro_batches, [[model.parts[p] for p in share.parts] for share in self.shares]
        buckets = (
            earlier.step.buckets if earlier else [Bucket(p, batches, model.device, self._repairable) for p in parts]
        )
        made: list[Exchange] = []
        for share, bucket in zip(self.shares, buckets, strict=True):
            name, holders = share.parts[0], share.holders
            made.append(make_exchange(settings, mail, shelf, self._generation, name, holders, bucket, made))
        self._exchanges = made

    def peers(self) -> set[str]:
        peers = set[str]().union(*(exchange.peers() for exchange in self._exchanges))
        for routes in (self._routes, *([self._repair.routes(self.layout)] if self._repair else ())):
            for span in self._spans:
                ours = [m for m, worker in enumerate(routes[span]) if worker == self._mail.me]
                peers.update(route[m] for route in routes[max(span - 1, 0) : span + 2] for m in ours)
        return peers

    def open(self) -> None:
        for exchange in self._exchanges:
            exchange.open()

    def close(self) -> None:
        for exchange in self._exchanges:
            exchange.close()

    def compute(self, turn: Turn, number: int, regrid: bool, trace: Trace) -> float:
        """Runs our passes of a step, and sums the gradients over all holders. Returns the seconds in passes."""
        repair, self._repair = self._repair, None
        if repair is None or self.attempt is None:
            with trace("update", "clear"):
                step = Step(self._model, [exchange.bucket for exchange in self._exchanges], number, regrid)
            # New grids are known only to those that were there, so such an attempt cannot be handed on.
            self.attempt = Attempt(step, self.layout, self._generation, self._repairable and not regrid)
        routes = repair.routes(self.layout) if repair else self._routes
        own = lanes(self.layout, routes, self._spans)[self._mail.me] if repair else self._lanes
        agenda = Agenda(self.layout, own, self.attempt.done, self.attempt.halves)
        post = _Post(self._mail, turn, routes, repair)
        for following, tensors in self.attempt.sent.items():
            post.send(following, tensors)
        return self._work_off(agenda, self.attempt, post, trace)

    def _work_off(self, agenda: Agenda, attempt: Attempt, post: "_Post", trace: Trace) -> float:
        """Each share's exchange starts when its passes are done, and goes on between the others."""
        unstarted = dict(zip(self._exchanges, self.shares, strict=True))
        waiting: dict[Key, Iterator[Key]] = {}
        busy = 0.0

        def ready() -> Pass | Iterator[Key] | None:
            if chosen := agenda.take(post, idle=False):
                return chosen
            if (key := next((key for key in waiting if key in self._mail), None)) is not None:
                return waiting.pop(key)
            for exchange, share in unstarted.items():
                if all(map(agenda.has_finished, share.spans)):
                    del unstarted[exchange]
                    return exchange.run(post.turn.number)
            return agenda.take(post)

        while unstarted or waiting:
            with trace("exchange" if agenda.finished else "bubble", "wait"):
                chosen = self._mail.wait(self._generation, ready)
            if isinstance(chosen, Pass):
                busy += self._run(chosen, agenda.splits(chosen), attempt, post, trace)
                continue
            with trace("exchange"):
                if (awaited := next(chosen, None)) is not None:
                    waiting[awaited] = chosen
        return busy

    def _run(self, one: Pass, split: bool, attempt: Attempt, post: "_Post", trace: Trace) -> float:
        start, began, summed = time.perf_counter(), time.time(), attempt.step.summing
        takes = one.kind == Kind.BACKWARD or (one.kind == Kind.FORWARD and one.span > 0)
        inputs = self._mail.take(self._generation, post.key(one), self._model.device).tensors if takes else ()
        if made := attempt.run(one, inputs, self._splittable if split else None):
            post.send(*made)
        seconds, summing = time.perf_counter() - start, attempt.step.summing - summed
        trace.add("compute", f"{one.kind.name.lower()} {one.span}.{one.micro_batch}", began, seconds)
        if summing:
            trace.add("sum", "", began + seconds - summing, summing)
        return seconds


@dataclass(frozen=True)
class _Post:
    """The letters of one turn that carry a pass's inputs."""

    mail: Mail
    turn: Turn
    routes: Sequence[Sequence[str]]
    repair: Repair | None

    def key(self, one: Pass) -> Key:
        return (self.turn.number, one.span, one.micro_batch, int(one.kind))

    def __contains__(self, one: object) -> bool:
        return isinstance(one, Pass) and self.key(one) in self.mail

    def send(self, one: Pass, inputs: Tensors) -> None:
        if not (self.repair and self.repair.is_done(one)):
            self.mail.send(self.turn.generation, self.routes[one.span][one.micro_batch], self.key(one), inputs)


def _shares(facts: Facts, layout: Layout, stage: int) -> Sequence[Share]:
    """In the order in which their backward passes end."""
    own = {index: span.layers for index, span in reversed(list(enumerate(layout.spans))) if span.stage == stage}
    shares = [Share(tuple(map(str, layers)), layout.pools[stage], frozenset([index])) for index, layers in own.items()]
    for tie in facts.ties:
        if spans := frozenset(index for index, layers in own.items() if set(layers) & set(tie.layers)):
            shares.append(Share((tie.name,), layout.holders(tie.layers), spans))
    return shares
