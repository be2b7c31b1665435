"""The letters of one turn: the inputs of passes, and all that goes with errands."""

from collections import Counter
from collections.abc import Container, Sequence

import msgspec
import torch

from unbroken.exact.tensors import Tensors
from unbroken.plan.errands import Errands, Standing
from unbroken.plan.layout import Routes
from unbroken.plan.schedule import Kind, Pass
from unbroken.wire.messages import Repair, Turn
from unbroken.worker.attempt import Attempt
from unbroken.worker.mail import Key, Mail
from unbroken.worker.p2p import Send

_STANDING = msgspec.msgpack.Decoder(Standing)


class Mates:
    """The standings that a worker and its mates tell each other. They are numbered throughout a generation."""

    def __init__(self, mail: Mail, generation: int, names: Sequence[str]) -> None:
        self.names = names
        self._mail, self._generation = mail, generation
        self._told: Counter[str] = Counter()
        self._heard: Counter[str] = Counter()

    def tell(self, name: str, standing: Standing) -> None:
        key = ("standing", self._mail.me, self._told[name])
        self._mail.send(self._generation, name, key, note=msgspec.msgpack.encode(standing))
        self._told[name] += 1

    def speaker(self) -> str | None:
        return next((name for name in self.names if ("standing", name, self._heard[name]) in self._mail), None)

    def listen(self, name: str, device: torch.device) -> Standing:
        letter = self._mail.take(self._generation, ("standing", name, self._heard[name]), device)
        self._heard[name] += 1
        return _STANDING.decode(letter.note)


class Post:
    """Takes each pass's inputs from the mail, and sends its outputs on. A pass is `in` it once its inputs are here."""

    def __init__(
        self,
        mail: Mail,
        turn: Turn,
        routes: Routes,
        repair: Repair | None,
        mates: Mates,
        errands: Errands,
        device: torch.device,
        send: Send | None = None,
    ) -> None:
        """`send` carries the passes' inputs, if the mail does not. They arrive in the mail either way."""
        self._send_tensors = send or mail.send
        self.turn, self.errands = turn, errands
        self.awaited: set[Pass] = set()
        """Results of errands, which we pass on."""
        self._mail, self._routes, self._repair, self._mates, self._device = mail, routes, repair, mates, device
        self._gradients: Tensors = ()
        """Those for the backward pass of the errand under way. A halt empties the mail."""

    def __contains__(self, one: object) -> bool:
        return isinstance(one, Pass) and self._key(one) in self._mail

    def take(self, one: Pass) -> Tensors:
        """The inputs of a pass. An errand takes those of both its passes at once, so that a halt cannot part them."""
        if self.errands.giver_of(one) and one.span < len(self._routes) - 1:
            if one.kind == Kind.BACKWARD:
                gradients, self._gradients = self._gradients, ()
                return gradients
            if one.kind == Kind.FORWARD:
                self._gradients = self._take(one._replace(kind=Kind.BACKWARD))
        return self._take(one)

    def rest_of_errand(self, done: Container[Pass]) -> tuple[Pass, Tensors] | None:
        """What to run even after a halt. An errand has no place in a window, and an overfull one rules out a repair."""
        for errand in self.errands.givers:
            if Pass(*errand, Kind.FORWARD) in done and (rest := Pass(*errand, Kind.BACKWARD)) not in done:
                return rest, self._gradients
        return None

    def send(self, one: Pass, inputs: Tensors, made_by: Pass | None = None) -> None:
        """To the worker that runs `one`. What an errand has made goes back to its giver instead, who passes it on."""
        taker = self._routes[one.span][one.micro_batch]
        if made_by and (giver := self.errands.giver_of(made_by)):
            if one.kind == Kind.FORWARD:
                return  # The giver sent the same long ago.
            taker = self._mail.me if one.span == made_by.span else giver
        if not self._survived(one):
            self._send(taker, one, inputs)

    def needs_attention(self) -> bool:
        news = self._mates.speaker() is not None or any(map(self.__contains__, self.awaited))
        return news or self.errands.choose(self) is not None

    def attend(self, attempt: Attempt) -> None:
        """Hears the mates, passes on results, and hands over an errand. Call it whenever `needs_attention` says so."""
        while (name := self._mates.speaker()) is not None:
            self.errands.hear(name, self._mates.listen(name, self._device))
        for one in [one for one in self.awaited if one in self]:
            self.awaited.remove(one)
            self.send(one, self._take(one))
        if handed := self.errands.choose(self):
            self._hand_over(*handed, attempt)
        self.tell()

    def tell(self) -> None:
        for name, standing in self.errands.standings().items():
            self._mates.tell(name, standing)

    def _hand_over(self, mate: str, one: Pass, attempt: Attempt) -> None:
        """`one` is the micro-batch's next pass. If that is backward, the mate needs the forward pass's inputs too."""
        self.errands.hand_over(mate, one)
        forward, letters = one._replace(kind=Kind.FORWARD), {one: self._take(one)}
        if one != forward:
            letters[forward] = attempt.forget(forward)
        for which, tensors in letters.items():
            if which.span or which != forward:  # The first span loads its own.
                self._send(mate, which, tensors)
        result = Pass(one.span - 1, one.micro_batch, Kind.BACKWARD)
        if one.span and not self._survived(result) and self._routes[result.span][result.micro_batch] != self._mail.me:
            self.awaited.add(result)

    def _survived(self, one: Pass) -> bool:
        """Whether the pass was run before the fault that this turn repairs, and so needs no inputs."""
        return self._repair is not None and self._repair.is_done(one)

    def _take(self, one: Pass) -> Tensors:
        if one.kind == Kind.WEIGHTS or (one.kind, one.span) == (Kind.FORWARD, 0):
            return ()
        return self._mail.take(self.turn.generation, self._key(one), self._device).tensors

    def _send(self, taker: str, one: Pass, inputs: Tensors) -> None:
        self._send_tensors(self.turn.generation, taker, self._key(one), inputs)

    def _key(self, one: Pass) -> Key:
        return (self.turn.number, one.span, one.micro_batch, int(one.kind))
