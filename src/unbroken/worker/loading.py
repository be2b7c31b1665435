"""Brings a worker's state to its place in a new layout: it gives, drops, builds and fetches parts, as an order says."""

import time
from collections.abc import Iterator
from contextlib import closing
from functools import partial

from unbroken.errors import Damaged
from unbroken.exact.model import describe_part
from unbroken.plan.costs import Costs
from unbroken.saves.catalogue import read_manifest, saved_steps
from unbroken.saves.impatient import Impatient
from unbroken.saves.readers import Readers
from unbroken.saves.shards import read_parts
from unbroken.saves.store import Store, StoreError
from unbroken.wire import messages as m
from unbroken.wire.settings import Settings
from unbroken.worker.heap import trim_after
from unbroken.worker.mail import Mail
from unbroken.worker.replica import Corrupt, Replica
from unbroken.worker.trace import Trace
from unbroken.worker.transfer import Courier
from unbroken.worker.writer import Writer

_LEAST_PATIENCE = 10.0
"""Seconds of silence from the store. A restore swamps it, and to give up on a read only adds to that."""
_RETRY_SECONDS = 0.2
"""After the store has failed us. The next order follows at once, and an unmounted store fails at once too."""


class Loading:
    def __init__(
        self,
        order: m.Assign,
        replica: Replica,
        mail: Mail,
        store: Store,
        readers: Readers,
        writer: Writer,
        settings: Settings,
    ) -> None:
        self._order, self._replica, self._model, self._facts = order, replica, replica.model, replica.facts
        self._mail, self._store, self._readers, self._writer, self._settings = mail, store, readers, writer, settings
        self._courier = Courier(replica.model, mail, order.turn.generation)
        layout = order.layout
        self.layers = layout.layers_of(layout.stage_of(mail.me)) if mail.me in layout.workers else ()
        """Empty for a worker that only gives."""
        self._needed = self._facts.parts(self.layers)
        self._giving = [move for move in order.transfers if move.giver == mail.me]
        self._taking = [move for move in order.transfers if move.taker == mail.me]
        self._givers = {move.part: move.giver for move in self._taking}
        self._behind = [move.part for move in self._taking if move.updates]
        """Parts that we have, but for their last few updates."""
        self.partners = {*self._givers.values(), *(move.taker for move in self._giving)}

    def run(self, trace: Trace) -> None:
        order, held = self._order, self._keep_what_is_current()
        fetched = [part for part in self._needed if part not in held and part not in self._behind]
        self._mail.connect(order.turn.generation, order.addresses, self.partners)
        began = time.time()
        try:
            self._give([move for move in self._giving if move.part in held])
            if fetched:
                self._make_room(fetched)
            for index in (index for index in self.layers if index not in self._model.layers):
                self._model.build(index, at_start=not order.digests)
            # What we fetch for others too, as a reader of the save does, we pass on part by part as it comes.
            onward = [move for move in self._giving if order.digests and move.part in fetched and not move.updates]
            self._give([move for move in self._giving if move.part not in held and move not in onward])
            for part in self._fetch(fetched):
                self._adopt(part)
                self._give([move for move in onward if move.part == part])
            self._apply_missed_updates()
            for part in self._behind:
                self._adopt(part)
            trim_after(size := self._facts.state_bytes(fetched))
            if size and order.digests:
                source = "peers" if self._givers else "the save"
                trace.add("load", f"{size} bytes from {source}", began, time.time() - began)
        finally:
            self._model.keep(self._replica.holding.digests)

    def _keep_what_is_current(self) -> set[str]:
        """What we give stays until the layout stands, in case its taker dies."""
        order, replica = self._order, self._replica
        wanted = {*self._needed, *(move.part for move in self._giving)}
        current = [p for p, ours in replica.holding.digests.items() if p in wanted and order.digests.get(p) == ours]
        replica.keep(current, also=self._behind)
        replica.holding = m.Holding(order.step, replica.holding.digests)
        return set(current)

    def _give(self, moves: list[m.Transfer]) -> None:
        last = self._order.step
        for move in moves:
            if not move.updates:
                self._courier.give_state(move.part, move.taker)
            for step in range(last - move.updates + 1, last + 1):
                self._courier.give_update(move.part, move.taker, step, self._replica.kept.updates[step, move.part])

    def _make_room(self, fetched: list[str]) -> None:
        """If it does not all fit, what we gave is freed as it is sent. A fault may then cost a restore."""
        replica = self._replica
        self._writer.make_room()
        if Costs(self._facts).loading_memory(self._model.parts, fetched) + replica.kept.size > self._settings.memory:
            replica.keep([part for part in replica.holding.digests if part in self._needed], also=self._behind)

    def _fetch(self, missing: list[str]) -> Iterator[str]:
        """Yields each part once it has its state."""
        order = self._order
        for part in (part for part in missing if part in self._givers):
            self._courier.take_state(part)
            yield part
        unheld = [part for part in missing if part not in self._givers]
        if not (unheld and order.digests):
            yield from unheld
            return
        halted = partial(self._mail.check, order.turn.generation)
        patience = max(2 * self._settings.deadline, _LEAST_PATIENCE)
        with closing(Impatient(self._store, self._readers, patience, halted)) as store:
            yield from self._read(store, unheld)

    def _read(self, store: Store, parts: list[str]) -> Iterator[str]:
        order = self._order
        try:
            for part, state in read_parts(store, read_manifest(store, order.step), parts):
                self._mail.check(order.turn.generation)
                self._model.parts[part].load(state)
                state.clear()  # Before the next is read.
                yield part
        except StoreError:
            time.sleep(_RETRY_SECONDS)
            raise
        except Damaged:
            if max(saved_steps(store), default=0) > order.step:
                raise StoreError(f"The save of step {order.step} was replaced while it was read.") from None
            raise

    def _apply_missed_updates(self) -> None:
        """All of our parts missed the same ones."""
        verdicts, parts = self._order.verdicts, self._behind
        missed = max((move.updates for move in self._taking), default=0)
        for verdict in verdicts[len(verdicts) - missed :]:
            self._courier.take_update(parts, verdict, self._facts.order.micro_batches).apply(verdict, only=parts)

    def _adopt(self, part: str) -> None:
        """Each part counts as soon as it is here, so that a halt does not send a long load back to its start."""
        digests = self._model.parts[part].digests()
        if digests != self._order.digests.get(part, digests):
            raise Corrupt(f"{describe_part(part)} did not have the agreed hash once it was loaded")
        self._replica.holding = m.Holding(self._order.step, self._replica.holding.digests | {part: digests})
        trim_after(self._facts.state_bytes([part]))
