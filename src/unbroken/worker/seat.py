"""A worker's place in one layout: its lanes, its neighbours and its sums. It computes steps."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from unbroken.exact.facts import Facts
from unbroken.exact.model import Model
from unbroken.exact.step import Step
from unbroken.exact.summation import Bucket
from unbroken.plan.layout import Layout
from unbroken.plan.schedule import Agenda, Pass, lanes, successor
from unbroken.wire.messages import Turn
from unbroken.wire.settings import Settings
from unbroken.worker.exchange import Exchange, TorchExchange
from unbroken.worker.mail import Key, Mail

_GROUP_PATIENCE = 12
"""Deadlines after which torch.distributed gives up by itself. A dead peer is noticed long before, by others."""


@dataclass(frozen=True)
class Share:
    """Some parts, and all who hold them."""

    parts: tuple[str, ...]
    holders: tuple[str, ...]
    spans: frozenset[int]
    """Those of our spans that add to their gradients."""


class Seat:
    def __init__(
        self, model: Model, facts: Facts, layout: Layout, mail: Mail, generation: int, settings: Settings
    ) -> None:
        self.layout = layout
        self.stage = layout.stage_of(mail.me)
        self.shares = _shares(facts, layout, self.stage)
        self._model, self._mail, self._generation = model, mail, generation
        self._lanes = lanes(layout, self.stage)[mail.me]
        self._owners = [layout.owners(stage) for stage in range(len(layout.pools))]
        self._exchanges: list[Exchange] = []
        for share in self.shares:
            bucket = Bucket([model.parts[name] for name in share.parts], facts.order.micro_batches, model.device)
            basics = (mail, generation, share.parts[0], share.holders, bucket)
            patience = _GROUP_PATIENCE * settings.deadline
            self._exchanges.append(
                TorchExchange(*basics, patience) if settings.exchange == "torch" else Exchange(*basics)
            )

    def peers(self) -> set[str]:
        passes = [
            Pass(lane.span, m, back) for lane in self._lanes for m in lane.micro_batches for back in (False, True)
        ]
        following = filter(None, (successor(one, len(self.layout.spans)) for one in passes))
        return set(map(self._owner, following)).union(*(exchange.peers() for exchange in self._exchanges))

    def open(self) -> None:
        for exchange in self._exchanges:
            exchange.open()

    def close(self) -> None:
        for exchange in self._exchanges:
            exchange.close()

    def compute(self, turn: Turn, number: int, regrid: bool) -> tuple[Step, float]:
        """Runs our passes of a step and sums the gradients over all holders. Also returns the seconds in passes."""
        step = Step(self._model, [exchange.bucket for exchange in self._exchanges], number, regrid)
        agenda, arrivals = Agenda(self.layout, self._lanes), _Arrivals(self._mail, turn.number)
        unstarted = dict(zip(self._exchanges, self.shares, strict=True))
        running: dict[Key, Iterator[Key]] = {}
        busy = 0.0

        def advance(exchange: Iterator[Key]) -> None:
            if (key := next(exchange, None)) is not None:
                running[key] = exchange

        def ready() -> Pass | Iterator[Key] | None:
            arrived = next((key for key in running if key in self._mail), None)
            return agenda.take(arrivals) or (None if arrived is None else running.pop(arrived))

        while True:
            for exchange, share in list(unstarted.items()):
                if all(map(agenda.has_finished, share.spans)):
                    del unstarted[exchange]
                    advance(exchange.run(turn.number))
            if not (unstarted or running):
                return step, busy
            chosen = self._mail.wait(self._generation, ready)
            if isinstance(chosen, Pass):
                busy += self._run(step, turn, chosen)
            else:
                advance(chosen)

    def _run(self, step: Step, turn: Turn, chosen: Pass) -> float:
        start = time.perf_counter()
        loads_its_own = chosen.span == 0 and not chosen.backward
        inputs = (
            ()
            if loads_its_own
            else self._mail.take(self._generation, _key(turn.number, chosen), self._model.device).tensors
        )
        run = step.backward if chosen.backward else step.forward
        outputs = run(self.layout.spans[chosen.span].layers, chosen.micro_batch, inputs)
        if following := successor(chosen, len(self.layout.spans)):
            self._mail.send(self._generation, self._owner(following), _key(turn.number, following), outputs)
        return time.perf_counter() - start

    def _owner(self, one: Pass) -> str:
        return self._owners[self.layout.spans[one.span].stage][one.micro_batch]


@dataclass(frozen=True)
class _Arrivals:
    mail: Mail
    turn: int

    def __contains__(self, one: object) -> bool:
        return isinstance(one, Pass) and _key(self.turn, one) in self.mail


def _key(turn: int, one: Pass) -> Key:
    return (turn, one.span, one.micro_batch, int(one.backward))


def _shares(facts: Facts, layout: Layout, stage: int) -> Sequence[Share]:
    own = {index: span.layers for index, span in enumerate(layout.spans) if span.stage == stage}
    shares = [Share(tuple(map(str, layers)), layout.pools[stage], frozenset([index])) for index, layers in own.items()]
    for tie in facts.ties:
        if spans := frozenset(index for index, layers in own.items() if set(layers) & set(tie.layers)):
            shares.append(Share((tie.name,), layout.holders(tie.layers), spans))
    return shares
