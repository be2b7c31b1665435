"""A worker's side of the spot checks: it samples its own work, has fresh processes compute it again, and compares.

Every step, one micro-batch of each layer goes to the checker process of the host that computed it. That finds a layer,
loss or data set whose result depends on what a process did before. Less often, each worker sends a sample of each of
its layers to another host, which finds a machine that computes wrongly.

The training thread submits samples. The network thread takes the answers, and the samples of other hosts.
"""

import itertools
import os
import socket
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import msgspec
import torch

from unbroken.exact.digests import keyed
from unbroken.exact.facts import Facts, layer_name
from unbroken.exact.parts import is_stock
from unbroken.exact.samples import Named, PassSample, Sample, Sampler, UpdateSample, chosen_micro_batch
from unbroken.exact.step import Step
from unbroken.exact.tensors import memory_of
from unbroken.exact.verdict import Verdict
from unbroken.wire import messages as m
from unbroken.wire.descriptors import send_with_file
from unbroken.wire.names import host_of, machine_of
from unbroken.wire.sample_files import contents, new_file, write_samples
from unbroken.wire.sockets import encode
from unbroken.worker.heap import available_memory
from unbroken.worker.mail import Abandoned, Key, Letter, Mail
from unbroken.worker.replica import Replica

_PERIOD = 32
"""Steps between two checks of a worker's layer on another host, and between two checks of an update."""
_LAG = 16
"""Steps by which training may run ahead of the checks. At half as many, the checker stops giving way to training."""
_PATIENCE = 20.0
"""Seconds that training waits for an answer. After that it goes on unchecked, with a warning, until one comes."""
_SMALL = 64 << 20
"""Bytes of samples that a worker may have waiting. A larger sample waits alone, and only if the host has room."""
_LAST = 4 << 20
"""In the last step, further layers go to another host only while their state adds up to fewer bytes than this."""
_COPIES = 5
"""A check takes this many times its sample's memory: the file, the layer as it is built, gradients, activations."""
_CHUNK = 4 << 20
_REQUEST, _ANSWER = "spot check", "spot check answer"


@dataclass
class _Check:
    step: int
    size: int
    file: int | None = None
    """Only for a check on another host. We keep the file, since we may have to ask again."""
    peers: list[str] = field(default_factory=list)
    """One worker of each host that we may ask. The first has been asked."""
    generation: int = 0
    objections: list[tuple[str, str]] = field(default_factory=list)
    """The peers whose checkers got other results, each with the first result that differs."""


class SpotChecks:
    def __init__(
        self,
        facts: Facts,
        mail: Mail,
        host: socket.socket,
        post: Callable[[Callable[[], None]], None],
    ) -> None:
        """`post` has a call made on the network thread."""
        self.mismatch = ""
        """What was found, in words. The run must stop."""
        self.step = 0
        """The latest that we have sampled. Our state's step will not do for a finding, since we may drop the state."""
        self._facts, self._mail, self._host, self._post = facts, mail, host, post
        self._ids = itertools.count()
        self._checks: dict[int, _Check] = {}
        """Those of our own work that have no answer yet."""
        self._for_peers: dict[int, tuple[str, int, int]] = {}
        """Checks that our host runs for other hosts: who asked, in which generation, and the id that they gave it."""
        self._arriving: dict[str, int] = {}
        """For each peer, the file of a sample that is still on its way."""
        self._answered = 0.0
        self._given_up = False
        for kind in (_REQUEST, _ANSWER):
            mail.subscribe(kind, lambda *arguments: post(partial(self._take_letter, *arguments)))

    # For the training thread.

    def sampler(self, step: int, layers: Sequence[int]) -> Sampler:
        """All workers use the network for this in the same few steps, so that the others are not held up."""
        chosen = {layer: chosen_micro_batch(step, layer, self._facts.order.micro_batches) for layer in layers}
        if step == self._facts.steps:
            return Sampler(chosen, self._last_layers(layers))
        return Sampler(chosen, [layer for place, layer in enumerate(layers) if (step + place) % _PERIOD == 0])

    def _last_layers(self, layers: Sequence[int]) -> list[int]:
        """Those that another host checks in the run's last step, which waits for that. Replicas pick differently."""
        order = sorted(layers, key=lambda layer: keyed(self._mail.me, layer))
        sizes = itertools.accumulate(self._facts.state_bytes(self._facts.parts((layer,))) for layer in order)
        return [layer for layer, size in zip(order, sizes, strict=True) if size < (_LAST, _SMALL)[layer == order[0]]]

    def submit(self, step: Step, replica: Replica, generation: int, peers: Callable[[], Collection[str]]) -> None:
        """Before the vote, once the state has been checked. In the run's last step it waits for every answer."""
        sampler, step.sampler, self.step = step.sampler, None, step.number
        remote = self._arriving or any(check.file is not None for check in list(self._checks.values()))
        others = self._other_hosts(peers(), step.number) if remote or (sampler and sampler.first) else []
        if remote:
            self._post(partial(self._ask_again, generation, step.number, others))
        local: list[tuple[Sample, Named]] = []
        for (layer, micro_batch), recording in sampler.recordings.items() if sampler else ():
            parts = self._facts.parts((layer,))
            weights = {part: replica.holding.digests[part].weights for part in parts}
            tensors = {name: t for part in parts for name, t in replica.model.parts[part].weights().items()}
            sample = PassSample(step.number, layer, micro_batch, weights, recording.results)
            if not (recording.complete and self._has_room(named := recording.tensors | tensors, layer)):
                continue
            if others and sampler and sampler.first.get(layer) == micro_batch:
                self._submit([(sample, named)], step.number, generation, others)
                continue
            if local and _size(named, *(named for _, named in local)) > _SMALL:
                self._submit(local, step.number, generation)
                local = []
            local.append((sample, named))
        if local:
            self._submit(local, step.number, generation)
        if step.number == self._facts.steps:
            self._wait(generation, lambda: not self._checks)

    def before_update(self, step: Step, replica: Replica, room: int) -> list[tuple[str, str, Named]]:
        """Copies of the parts whose update is to be checked, with their hashes. They take at most `room` bytes.

        PyTorch's own optimizers hide no state, so one part is enough for them: it shows the learning rate.
        """
        if step.number % _PERIOD != _PERIOD // 2 and step.number != self._facts.steps - 1:
            return []
        parts = [part for part in replica.model.parts.values() if part.optimizer is not None]
        parts.sort(key=lambda part: self._facts.state_bytes([part.name]))
        copies, room = [], min(room // 2, _SMALL)
        for part in (part for part in parts if part is parts[0] or not is_stock(part.optimizer)):
            if (room := room - 2 * self._facts.state_bytes([part.name])) >= 0:
                state: Named = {name: tensor.clone() for name, tensor in part.state().items()}
                copies.append((part.name, replica.holding.digests[part.name].state, state))
        return copies

    def after_update(
        self, copies: list[tuple[str, str, Named]], step: Step, replica: Replica, verdict: Verdict
    ) -> None:
        samples: list[tuple[Sample, Named]] = []
        for part, before, state in copies:
            slots, after = step.slots_of(part), replica.holding.digests[part].state
            sums = {f"sum {place}": slot.copy_of_totals() for place, slot in enumerate(slots)}
            samples.append(
                (UpdateSample(verdict, part, [(s.grid, s.peak) for s in slots], before, after), state | sums)
            )
        if samples and not self._given_up:
            self._send(samples, step.number, [], 0)

    def _other_hosts(self, peers: Collection[str], step: int) -> list[str]:
        """One peer of each other host, those on other machines first. The order changes with each period.

        Each worker starts after its own name, so that a group's samples do not all go to the same host.
        """
        me = self._mail.me
        others = list({host_of(peer): peer for peer in sorted(peers) if host_of(peer) != host_of(me)}.values())
        start = (sum(peer < me for peer in others) + step // _PERIOD) % len(others) if others else 0
        return sorted(others[start:] + others[:start], key=lambda peer: machine_of(peer) == machine_of(me))

    def _has_room(self, tensors: Named, layer: int) -> bool:
        if (size := _size(tensors)) <= _SMALL or _COPIES * size <= available_memory():
            return True
        name = layer_name(layer, self._facts.layers[layer].kind)
        self._tell_host(m.Unchecked(f"this host has too little free memory to compute {name} a second time"))
        return False

    def _submit(
        self, samples: list[tuple[Sample, Named]], step: int, generation: int, peers: Sequence[str] = ()
    ) -> None:
        size = _size(*(tensors for _, tensors in samples))

        def within(lag: int) -> bool:
            """Other hosts' answers are not waited for: those hosts may have died."""
            local = [check for check in list(self._checks.values()) if check.file is None]
            fits = not local or sum(check.size for check in local) + size <= _SMALL
            return fits and all(step - check.step < lag for check in local)

        if not within(_LAG // 2):
            self._tell_host(m.Hurry())
        if self._wait(generation, partial(within, _LAG)):
            self._send(samples, step, list(peers), generation)

    def _send(self, samples: list[tuple[Sample, Named]], step: int, peers: list[str], generation: int) -> None:
        try:
            file = write_samples(samples)
        except OSError as error:
            return self._tell_host(m.Unchecked(f"a sample cannot be copied ({error.strerror})"))
        number, check = next(self._ids), _Check(step, os.fstat(file).st_size, file if peers else None, peers)
        self._checks[number] = check
        if peers:
            return self._post(partial(self._ask_peer, number, generation))
        if not send_with_file(self._host, m.SpotCheck(number, step), file):
            del self._checks[number]
        return os.close(file)

    def _wait(self, generation: int, done: Callable[[], bool]) -> bool:
        """False if the checker is so late that training goes on without it."""
        if not done() and not self._given_up:
            self._tell_host(m.Hurry())
            began = time.monotonic()

            def over() -> bool | None:
                return done() or time.monotonic() - max(began, self._answered) > _PATIENCE or None

            self._mail.wait(generation, over, every_ms=2)
            if not done():
                self._given_up = True
                self._tell_host(m.Unchecked(f"a check has had no answer for {_PATIENCE:g} s"))
        return done()

    def _tell_host(self, message: m.Hurry | m.Unchecked) -> None:
        with suppress(OSError):
            self._host.send(encode(message), socket.MSG_DONTWAIT)

    # For the network thread.

    def take_answer(self, answer: m.SpotCheckResult) -> None:
        """From our own host."""
        self._answered, self._given_up = time.monotonic(), False
        if asker := self._for_peers.pop(answer.id, None):
            peer, generation, number = asker
            with suppress(Abandoned):
                note = encode(msgspec.structs.replace(answer, id=number))
                self._mail.send(generation, peer, (_ANSWER,), note=note)
            return
        if answer.difference:
            unexplained = _explanation(self._mail.me, [(self._mail.me, answer.difference)], "")
            self.mismatch = self.mismatch or (answer.difference if answer.certain else unexplained)
        self._checks.pop(answer.id, None)

    def _take_letter(self, generation: int, sender: str, key: Key, letter: Letter) -> None:
        if key[0] == _ANSWER:
            return self._take_opinion(sender, msgspec.msgpack.decode(letter.note, type=m.SpotCheckResult))
        request, offset, last = msgspec.msgpack.decode(letter.note, type=tuple[m.SpotCheck, int, bool])
        (chunk,) = letter.tensors
        assert chunk is not None
        if offset == 0:
            self._drop_arriving(sender)
            self._arriving[sender] = new_file()
        with suppress(OSError):  # The checker then finds the file too short.
            os.pwrite(self._arriving.get(sender, -1), memory_of(chunk), offset)
        if last and sender in self._arriving:
            self._for_peers[number := next(self._ids)] = sender, generation, request.id
            if not send_with_file(self._host, m.SpotCheck(number, request.step), self._arriving[sender]):
                self.take_answer(m.SpotCheckResult(number, checked=False))
            self._drop_arriving(sender)
        return None

    def _take_opinion(self, peer: str, answer: m.SpotCheckResult) -> None:
        """If a peer's result is not ours, a third host is asked which of the two is wrong."""
        check = self._checks.get(answer.id)
        if check is None or check.peers[:1] != [peer]:
            return None
        del check.peers[0]
        if answer.certain:
            self.mismatch = self.mismatch or answer.difference
        elif answer.difference:
            check.objections.append((peer, answer.difference))
        undecided = not answer.checked or (answer.difference and len(check.objections) == 1)
        if undecided and check.peers:
            return self._ask_peer(answer.id, check.generation)
        return self._conclude(answer.id, agreeing=peer if answer.checked and not answer.difference else "")

    def _ask_peer(self, number: int, generation: int) -> None:
        check = self._checks[number]
        assert check.file is not None
        check.generation = generation
        with suppress(Abandoned):
            for offset, chunk in _chunks(check.file):
                note = msgspec.msgpack.encode((m.SpotCheck(number, check.step), offset, offset + _CHUNK >= check.size))
                self._mail.send(generation, check.peers[0], (_REQUEST,), (chunk,), note)

    def _ask_again(self, generation: int, step: int, peers: list[str]) -> None:
        """Messages are lost when their generation ends, and the peers that we asked may have gone."""
        for number, check in list(self._checks.items()):
            if check.file is None or check.generation == 0:  # It is local, or about to be sent.
                continue
            if step - check.step > _PERIOD or (check.generation < generation and (check.objections or not peers)):
                self._conclude(number)
            elif check.generation < generation:
                check.peers = list(peers)
                self._ask_peer(number, generation)
        for sender in self._arriving.keys() - self._mail.addresses.keys():
            self._drop_arriving(sender)

    def _conclude(self, number: int, agreeing: str = "") -> None:
        check = self._checks[number]
        if check.objections:
            self.mismatch = self.mismatch or _explanation(self._mail.me, check.objections, agreeing)
        if check.file is not None:
            os.close(check.file)
        del self._checks[number]

    def _drop_arriving(self, sender: str) -> None:
        if (file := self._arriving.pop(sender, None)) is not None:
            os.close(file)


def _size(*samples: Named) -> int:
    return sum(tensor.nbytes for tensors in samples for tensor in tensors.values() if tensor is not None)


def _chunks(file: int) -> Iterator[tuple[int, torch.Tensor]]:
    data = contents(file)
    for offset in range(0, len(data), _CHUNK):
        yield offset, torch.frombuffer(data[offset : offset + _CHUNK], dtype=torch.uint8)


def _explanation(worker: str, objections: list[tuple[str, str]], agreeing: str) -> str:
    """`objections` and `agreeing` name the workers on whose hosts the sample was computed again."""
    what, hosts = objections[0][1], " and ".join(f"{machine_of(peer)} (worker {peer})" for peer, _ in objections)
    if agreeing:
        return (
            f"host {hosts} computes wrongly. It got other bits for {what}, than two other hosts, which agree. "
            "Take that host out of the run."
        )
    local = objections[0][0] == worker
    suspects = machine_of(worker) if local or len(objections) > 1 else "one of the two"
    return (
        f"worker {worker} on host {machine_of(worker)} got other bits for {what}, than a fresh process on "
        f"{'the same host' if local else f'host {hosts}'}. Either that code depends on what its process did before (a "
        "cache, a counter, a global or a random generator of its own): make it a function of its inputs and weights. "
        f"Or a file that the job reads has changed: put it back. Or {suspects} computes wrongly: take that host out of "
        "the run."
    )
