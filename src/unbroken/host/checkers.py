"""A host's checker processes: it passes its workers' samples to them, and their answers back.

A checker runs only when a core is idle, as cores are in a pipeline's bubbles, until a worker says that it is too far
behind. It is replaced now and then, so that its history stays unlike the workers'.
"""

import os
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, field

import msgspec
import zmq

from unbroken.errors import UnbrokenError
from unbroken.host.forker import Child
from unbroken.wire import messages as m
from unbroken.wire.descriptors import receive_with_file, send_with_file
from unbroken.wire.settings import Settings
from unbroken.wire.sockets import encode

_LIFE_STEPS = 64
_FREE_SETUP_SECONDS, _SETUP_SHARE = 0.5, 0.002
"""A checker that takes longer to set up lives longer, so that setting up takes about this share of one core."""
_HURRY_STEPS = 256
"""For so many steps after a worker last had to ask, checkers run at the workers' priority."""
_GROWTH_SECONDS = 2.0
"""If workers still ask after this long at their own priority, the host starts a further checker."""
_RESTART_SECONDS = 30.0
"""The wait before the next checker, after several in a row have ended without an answer."""
_HUNG = 60
"""Deadlines without an answer, after which a checker is killed. It may have had to compile a layer."""
_ERRORS = 3
"""So many errors or lost checkers in a row are no accident, and are reported."""

_FROM_WORKER = msgspec.msgpack.Decoder(m.SpotCheck | m.Hurry | m.Unchecked)
_FROM_CHECKER = msgspec.msgpack.Decoder(m.SpotCheckResult | m.Unchecked)


@dataclass
class _Request:
    worker: Child
    message: m.SpotCheck
    file: int
    """We keep it open until the answer, in case the checker is lost."""
    checkers_lost: int = 0


@dataclass
class _Checker:
    child: Child
    first_step: int
    started: float
    heard: float
    idle: bool
    """Whether it runs only on idle cores."""
    retiring: bool = False
    replaced: bool = False
    """We have killed it for its priority. It may be long in dying, so its requests go to another at once."""
    setup_seconds: float = 0.0
    asked: list[_Request] = field(default_factory=list)
    """In the order of its next answers."""


class Checkers:
    def __init__(
        self, start: Callable[[], Child], poller: zmq.Poller, settings: Settings, warn: Callable[[str], None]
    ) -> None:
        self._start, self._poller, self._warn = start, poller, warn
        self._most = min(settings.workers, len(os.sched_getaffinity(0)))
        self._patience = _HUNG * settings.deadline
        self._checkers: list[_Checker] = []
        self._wanted = 1
        self._polled: set[int] = set()
        self._now, self._step = 0.0, 0
        self._hurry_until, self._hurried_at, self._start_at = 0, 0.0, 0.0
        self._failures = 0
        self._may_idle = True
        """False once a checker's priority could not be raised. Each further try would stall training."""
        self._side_effects: set[int] = set()
        self._warned: set[str] = set()

    def tend(self, now: float, workers: Sequence[Child], ready: Container[object]) -> None:
        """Call it after each poll, and after the host has started and reaped its workers."""
        self._now = now
        for worker in (worker for worker in workers if worker.link.fileno() in ready):
            self._hear_worker(worker)
        for checker in list(self._checkers):
            self._hear_checker(checker)
        # A closed link is always readable. Polling it would take the core that its idle-priority process needs to exit.
        children = (*workers, *(checker.child for checker in self._checkers))
        links = {child.link.fileno() for child in children if not child.has_hung_up}
        for link in self._polled ^ links:
            self._poller.register(link, zmq.POLLIN if link in links else 0)
        self._polled = links

    def _hear_worker(self, worker: Child) -> None:
        while (received := receive_with_file(worker.link))[0]:
            message, file = _FROM_WORKER.decode(received[0]), received[1]
            match message:
                case m.Hurry():
                    self._hurry()
                case m.Unchecked():
                    self._report(message.reason)
                case m.SpotCheck() if file is None:
                    worker.tell(encode(m.SpotCheckResult(message.id, checked=False)))
                case m.SpotCheck() if file is not None:
                    self._step = message.step
                    self._pass_on(_Request(worker, message, file))

    def _pass_on(self, request: _Request) -> None:
        """A sample that has cost two checkers may be what ends them, and is left unchecked."""
        checker = self._choose() if request.checkers_lost < 2 else None
        if checker is None or not send_with_file(checker.child.link, request.message, request.file):
            return _answer(request, encode(m.SpotCheckResult(request.message.id, checked=False)))
        checker.heard = checker.heard if checker.asked else self._now
        return checker.asked.append(request)

    def _choose(self) -> _Checker | None:
        """The least busy, after the old ones have been told to finish what they have and exit."""
        for checker in (checker for checker in self._checkers if not checker.retiring):
            paid_off = _SETUP_SHARE * (self._now - checker.started) >= checker.setup_seconds - _FREE_SETUP_SECONDS
            if paid_off and checker.setup_seconds and abs(self._step - checker.first_step) >= _LIFE_STEPS:
                checker.retiring = True
                checker.child.hang_up()
        active = [checker for checker in self._checkers if not checker.retiring]
        if len(active) < self._wanted and all(checker.asked for checker in active) and (child := self._try_to_start()):
            idle = self._may_idle and self._step >= self._hurry_until and _set_policy(child, os.SCHED_IDLE)
            active.append(_Checker(child, self._step, self._now, self._now, idle))
            self._checkers.append(active[-1])
        return min(active, key=lambda checker: len(checker.asked), default=None)

    def _try_to_start(self) -> Child | None:
        """A host that is short of memory or processes goes on training with the workers that it has."""
        try:
            return self._start() if self._now >= self._start_at else None
        except (UnbrokenError, OSError) as error:
            self._start_at = self._now + _RESTART_SECONDS
            self._report("the process that runs them cannot be started", str(error))
            return None

    def _hurry(self) -> None:
        if self._step >= self._hurry_until:
            self._hurried_at = self._now
        elif self._now - self._hurried_at > _GROWTH_SECONDS and all(c.setup_seconds for c in self._checkers):
            self._hurried_at, self._wanted = self._now, min(self._wanted + 1, self._most)
        self._hurry_until = self._step + _HURRY_STEPS
        for checker in [checker for checker in self._checkers if checker.idle]:
            checker.idle = False
            # Only a privileged user may raise a priority. For others, a new checker takes over.
            if not _set_policy(checker.child, os.SCHED_OTHER):
                self._may_idle = False
                checker.retiring = checker.replaced = True
                checker.child.kill()
        for checker in [checker for checker in self._checkers if checker.replaced]:
            while checker.asked:
                self._pass_on(checker.asked.pop(0))

    def _hear_checker(self, checker: _Checker) -> None:
        ended = checker.child.has_ended  # Looked at first, so that its last answers are read.
        while (received := receive_with_file(checker.child.link))[0]:
            answer = _FROM_CHECKER.decode(received[0])
            if isinstance(answer, m.Unchecked):
                self._report(answer.reason)
            elif checker.asked:
                if not self._trace_side_effects(request := checker.asked.pop(0), answer):
                    _answer(request, received[0])
                checker.heard, checker.setup_seconds = self._now, answer.setup_seconds
                self._failures = self._failures + 1 if answer.error else 0
                if self._failures >= _ERRORS:
                    self._report("the job fails in a fresh process", answer.error)
        if checker.asked and self._is_lost(checker):
            checker.retiring = True
            checker.child.kill()
        if ended:
            checker.child.poll()
            self._checkers.remove(checker)
            self._failures += bool(checker.asked)
            if checker.asked and self._failures >= _ERRORS:
                self._start_at = self._now + _RESTART_SECONDS
                self._report("the process that runs them keeps ending without an answer")
            for request in checker.asked:
                request.checkers_lost += 1
                self._pass_on(request)

    def _trace_side_effects(self, request: _Request, answer: m.SpotCheckResult) -> bool:
        """Once for each kind of write, in a process of its own, whose answer then stands for this one."""
        if answer.difference or self._side_effects.issuperset(answer.side_effects):
            return False
        if (child := self._try_to_start()) is None:
            return False
        self._side_effects.update(answer.side_effects)
        if not send_with_file(child.link, m.SpotCheck(answer.id, self._step, True), request.file):
            child.kill()
        child.hang_up()
        self._checkers.append(_Checker(child, self._step, self._now, self._now, False, True, asked=[request]))
        return True

    def _is_lost(self, checker: _Checker) -> bool:
        """It hangs or is frozen."""
        if checker.idle or (silence := self._now - checker.heard) < _GROWTH_SECONDS:
            return False
        return silence > self._patience or checker.child.frozen

    def _report(self, reason: str, detail: str = "") -> None:
        if reason not in self._warned:
            self._warned.add(reason)
            self._warn(
                f"Spot checks are being skipped, so a wrong result could go unnoticed: {reason}. {detail}".strip()
            )


def _set_policy(child: Child, policy: int) -> bool:
    try:
        os.sched_setscheduler(child.pid, policy, os.sched_param(0))
    except OSError:
        return False
    return True


def _answer(request: _Request, data: bytes) -> None:
    request.worker.tell(data)
    os.close(request.file)
