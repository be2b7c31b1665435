"""A worker's place in one layout: its lanes, its neighbours and its sums. It computes steps."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import msgspec

from unbroken.exact.facts import Facts
from unbroken.exact.model import Model
from unbroken.exact.samples import Sampler
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.plan.costs import Costs
from unbroken.plan.errands import Errands, Pace, mates_of
from unbroken.plan.layout import Layout, Quotas
from unbroken.plan.schedule import Agenda, Pass, lanes
from unbroken.wire.messages import Assign, Turn
from unbroken.wire.settings import Settings
from unbroken.worker.attempt import Attempt
from unbroken.worker.exchange import Exchange
from unbroken.worker.mail import Abandoned, Key, Mail
from unbroken.worker.p2p import Send
from unbroken.worker.post import Mates, Post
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
        send: Send,
        shelf: Shelf,
        settings: Settings,
        earlier: Attempt | None,
    ) -> None:
        """An `earlier` attempt is taken up again by the first step, as `order.repair` says."""
        layout = self.layout = order.layout
        self.stage = layout.stage_of(mail.me)
        self.shares = _shares(facts, layout, self.stage)
        self.attempt, self._send = earlier, send
        self._costs, self._memory = Costs(facts), settings.memory
        self._repairs = self._costs.allowance(layout, self.stage, settings.memory, settings.repair).repairs
        """Whether there is room to keep what a repair needs. Our own sums then stay apart from the totals."""
        self._model, self._mail, self._generation, self._repair = model, mail, order.turn.generation, order.repair
        self._splittable = {index for index, layer in enumerate(facts.layers) if layer.deferrable}
        self._spans = [index for index, span in enumerate(layout.spans) if span.stage == self.stage]
        self._mates = Mates(mail, self._generation, mates_of(layout, mail.me))
        self._pace = Pace(facts, layout, self.stage)
        batches, parts = facts.order.micro_batches, [[model.parts[p] for p in share.parts] for share in self.shares]
        buckets = earlier.step.buckets if earlier else [Bucket(p, batches, model.device, self._repairs) for p in parts]
        by_letters = msgspec.structs.replace(settings, exchange="zeromq")
        self._exchanges: list[Exchange] = []
        """One for each share."""
        for share, bucket in zip(self.shares, buckets, strict=True):
            name, holders = share.parts[0], share.holders
            # Only a pool forms groups, which cost threads and descriptors. A weight tied across stages goes by letters.
            way = settings if holders == layout.pools[self.stage] and not order.without_groups else by_letters
            exchange = make_exchange(way, mail, shelf, self._generation, name, holders, bucket, self._exchanges)
            self._exchanges.append(exchange)
        self.deal(layout.quotas)

    def peers(self) -> set[str]:
        """All the workers that a step depends on."""
        peers = set(self._mates.names).union(*(exchange.peers() for exchange in self._exchanges))
        if self._repair:
            peers |= self.layout.neighbours(self._mail.me, self._repair.routes(self.layout), beside=0)
        return peers | self.layout.neighbours(self._mail.me, self._routes)

    def deal(self, quotas: Quotas) -> None:
        """Sets how many micro-batches each worker takes. Call it between two steps."""
        layout = self.layout = msgspec.structs.replace(self.layout, quotas=quotas)
        self._routes = layout.routes()
        self._lanes = lanes(layout, self._routes, self._spans)[self._mail.me]
        self.allowance = self._costs.allowance(layout, self.stage, self._memory, self._repairs)
        for share, exchange in zip(self.shares, self._exchanges, strict=True):
            if share.holders == layout.pools[self.stage]:
                exchange.balance(quotas[self.stage])

    def open(self) -> None:
        for exchange in self._exchanges:
            exchange.open()

    def close(self) -> None:
        for exchange in self._exchanges:
            exchange.close()

    def compute(self, turn: Turn, number: int, regrid: bool, trace: Trace, sampler: Sampler) -> float:
        """Runs our passes of a step, and sums the gradients over all holders. Returns `Errands.busy`."""
        repair, self._repair = self._repair, None
        if repair is None or self.attempt is None:
            with trace("update", "clear"):
                step = Step(self._model, [exchange.bucket for exchange in self._exchanges], number, regrid, sampler)
            # New grids are known only to those that were there, so such an attempt cannot be handed on.
            self.attempt = Attempt(step, self.layout, self._generation, self.allowance.repairs and not regrid)
        routes = repair.routes(self.layout) if repair else self._routes
        own = lanes(self.layout, routes, self._spans)[self._mail.me] if repair else self._lanes
        agenda = Agenda(self.layout, own, self.attempt.done, self.attempt.halves)
        errands = Errands(turn.number, agenda, self._pace, self._mates.names, self.allowance.errands)
        post = Post(self._mail, turn, routes, repair, self._mates, errands, self._model.device, self._send)
        for following, tensors in self.attempt.sent.items():  # In a repair, for the passes that were lost.
            post.send(following, tensors)
        post.tell()
        try:
            self._work_off(agenda, self.attempt, post, trace)
        except Abandoned:
            if rest := post.rest_of_errand(self.attempt.done):
                self.attempt.run(*rest, None)
            raise
        return errands.finish()

    def _work_off(self, agenda: Agenda, attempt: Attempt, post: Post, trace: Trace) -> None:
        """Each share's exchange starts when its passes are done, and goes on between the others."""
        unstarted = dict(zip(self._exchanges, self.shares, strict=True))
        waiting: dict[Key, Iterator[Key]] = {}  # Exchanges under way, by the letter that each waits for.

        def ready() -> Post | Pass | Iterator[Key] | None:
            """The most urgent: errands, a pass, an exchange that can go on or start, and last a second half."""
            if post.needs_attention():
                return post
            if chosen := agenda.take(post, idle=False):
                return chosen
            if (key := next((key for key in waiting if key in self._mail), None)) is not None:
                return waiting.pop(key)
            for exchange, share in unstarted.items():
                if all(map(post.errands.has_finished, share.spans)):
                    del unstarted[exchange]
                    return exchange.run(post.turn.number)
            return agenda.take(post)

        while unstarted or waiting or post.awaited:
            with trace("exchange" if agenda.finished else "bubble", "wait"):
                chosen = self._mail.wait(self._generation, ready)
            if isinstance(chosen, Post):
                post.attend(attempt)
            elif isinstance(chosen, Pass):
                self._run(chosen, agenda.splits(chosen), attempt, post, trace)
            else:
                with trace("exchange"):
                    if (awaited := next(chosen, None)) is not None:
                        waiting[awaited] = chosen

    def _run(self, one: Pass, split: bool, attempt: Attempt, post: Post, trace: Trace) -> None:
        start, began, summed = time.perf_counter(), time.time(), attempt.step.summing
        post.tell()
        if made := attempt.run(one, post.take(one), self._splittable if split else None):
            post.send(*made, made_by=one)
        seconds, summing = time.perf_counter() - start, attempt.step.summing - summed
        post.errands.ran(one, split, seconds)
        whose = " for a mate" if post.errands.giver_of(one) else ""
        trace.add("compute", f"{one.kind.name.lower()} {one.span}.{one.micro_batch}{whose}", began, seconds)
        if summing:
            trace.add("sum", "", began + seconds - summing, summing)


def _shares(facts: Facts, layout: Layout, stage: int) -> Sequence[Share]:
    """In the order in which their backward passes end."""
    own = {index: span.layers for index, span in reversed(list(enumerate(layout.spans))) if span.stage == stage}
    shares = [Share(tuple(map(str, layers)), layout.pools[stage], frozenset([index])) for index, layers in own.items()]
    for tie in facts.ties:
        if spans := frozenset(index for index, layers in own.items() if set(layers) & set(tie.layers)):
            shares.append(Share((tie.name,), layout.holders(tie.layers), spans))
    return shares
