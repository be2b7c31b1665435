"""Passes the workers' spot-check samples to the host's checker processes, and passes the answers back.

A checker runs only on idle cores, such as in a pipeline's bubbles, unless it gets none while a worker waits for it.
With GPUs each has one checker, for its own workers: another might not be able to read their samples.
Checkers are replaced regularly, so that their process state never has the same history as the workers'.

The agent reads every answer itself, because the worker that asked may be dead by then.
"""

import math
import os
import time
from collections import Counter
from collections.abc import Callable, Container, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec
import psutil
import zmq

from unbroken.agent.processes.fork_client import Child
from unbroken.comm.messages import Finding, HostChecks, most_serious, slot_number
from unbroken.comm.settings import CHECK_SECONDS, Settings
from unbroken.comm.sockets import encode
from unbroken.comm.spot_checks import (
    AwaitsData,
    PrioritizeChecks,
    SpotCheck,
    SpotCheckResult,
    Unchecked,
    receive_with_file,
    send_with_file,
)
from unbroken.errors import UnbrokenError

_LIFETIME_STEPS = 64
_FREE_SETUP_SECONDS, _SETUP_SHARE = 0.5, 0.002
"""A checker that takes longer to set up lives longer, so that set-up costs about this fraction of one core."""
_PATIENCE_SECONDS, _STARVED = 0.25, 0.5
"""Checkers get the workers' priority if, while workers waited for so long, they had less than this part of one core."""
_PRIORITY_STEPS = 256  # They keep it until no worker has waited for this many steps.
_LONG_QUEUE, _IMBALANCE = 3, 1.5
"""A layer leaves a checker that has so many more open requests than another, or so many times its time more work."""
_GROWTH_SECONDS = 2.0  # If workers still have to wait after this long, the host starts another checker.
_HURRY_SECONDS = 0.5  # An exiting host first lets its idle cores do, since a new priority may take a new checker.
_RESTART_SECONDS = 30.0  # The wait for the next checker, after several in a row ended without an answer.
_HUNG_DEADLINES = 60  # A checker that is silent for this long is killed. It may have had to compile a layer.
_MAX_FAILURES = 3  # This many lost checkers in a row, or errors in a row in one layer, are reported to the user.
_LATE_SECONDS = CHECK_SECONDS / 2  # The coordinator must know of a late check before training goes on without it.

_FROM_WORKER = msgspec.msgpack.Decoder(SpotCheck | PrioritizeChecks | Unchecked | Finding)
_FROM_CHECKER = msgspec.msgpack.Decoder(SpotCheckResult | Unchecked | AwaitsData)


@dataclass
class _Request:
    worker: Child
    message: SpotCheck
    file: int  # The samples. The file stays open until the answer arrives, in case the checker is lost.
    checkers_lost: int = 0
    checked: bool = True  # By every answer so far. A trace of side effects gives a second one.
    arrived: float = field(default_factory=time.monotonic)  # Unlike the agent's clock, this runs during a freeze.

    def counts(self) -> bool:
        """An early sample's step is not voted on before the sample is sealed. So it has only arrived from then on."""
        if self.message.seal_at and not is_sealed(self.file, self.message.seal_at):
            self.arrived = time.monotonic()
            return False
        return True


@dataclass
class _Checker:
    child: Child
    first_step: int
    started: float
    heard: float
    idle: bool  # Whether it runs only on idle cores.
    gpu: int = 0
    retiring: bool = False
    replaced: bool = False
    """It was killed because its priority could not be raised. It may die slowly, so its requests move at once."""
    setup_seconds: float = 0.0
    awaits_data_since: float = math.inf
    pending: list[_Request] = field(default_factory=list)  # In the order in which it will answer.
    cpu_seconds: float = 0.0
    layers: dict[int, float] = field(default_factory=dict)  # Those whose samples it gets, with `SpotCheck.seconds`.

    @property
    def seconds_a_step(self) -> float:
        return sum(self.layers.values())

    def should_give(self, layer: int, to: "_Checker") -> bool:
        """With a margin, since the other checker would have to build the layer."""
        has_more_work = self.seconds_a_step - to.seconds_a_step > _IMBALANCE * self.layers[layer]
        return has_more_work or len(self.pending) - len(to.pending) >= _LONG_QUEUE

    def cpu_seconds_since_last_asked(self) -> float:
        before = self.cpu_seconds
        with suppress(psutil.Error):
            times = psutil.Process(self.child.pid).cpu_times()
            self.cpu_seconds = times.user + times.system
        return self.cpu_seconds - before


class CheckDispatcher:
    """Owns a host's checkers. `start` starts one on a GPU, and `warn` tells the user that checks are being skipped."""

    def __init__(
        self, start: Callable[[int], Child], poller: zmq.Poller, settings: Settings, warn: Callable[[str], None]
    ) -> None:
        self.finding: Finding | None = None
        self._start, self._poller, self._warn = start, poller, warn
        self._disputes: list[tuple[float, Finding]] = []
        """Differences from other hosts' samples, and when each becomes a finding. Until then, the worker that asked can
        make a better one, since it asks a third host which of the two is wrong."""
        self._errors: Counter[str] = Counter()
        self._gpus = settings.gpus
        self._max_checkers = 1 if settings.gpus else min(settings.workers, len(os.sched_getaffinity(0)))
        self._timeout = _HUNG_DEADLINES * settings.deadline
        self._checkers: list[_Checker] = []
        self._wanted = 1
        self._polled: set[int] = set()
        self._now, self._step = 0.0, 0
        self._priority_until, self._growing_until, self._grown_at, self._start_at = 0, 0, 0.0, 0.0
        self._awaited_up_to, self._waited_seconds = -math.inf, 0.0
        """Workers wait for the requests that arrived by then. The seconds add up over steps."""
        self._failures = 0
        self._may_idle = True  # False once raising a priority has failed. Each further attempt would stall training.
        self._side_effects: set[int] = set()
        self._warned: set[str] = set()

    @property
    def state(self) -> HostChecks:
        requests = self._open_requests()
        dues = [request.message.due for request in requests] + [finding.due for _, finding in self._disputes]
        long_ago = time.monotonic() - _LATE_SECONDS
        late = any(request.worker.status is not None or request.arrived < long_ago for request in requests)
        return HostChecks(min(dues, default=0), late or bool(self._disputes), self.finding)

    def _open_requests(self) -> list[_Request]:
        return [request for checker in self._checkers for request in checker.pending if request.counts()]

    def take_samples(self, workers: Sequence[Child], ready: Container[object]) -> None:
        """Call before the agent reaps its workers, which closes their sockets."""
        for worker in (worker for worker in workers if worker.link.fileno() in ready):
            self._read_worker(worker)

    def hurry(self) -> bool:
        """The host is about to exit. Returns whether every check has ended."""
        self.decide_disputes(math.inf)
        arrivals = [request.arrived for request in self._open_requests()]
        if min(arrivals, default=math.inf) < time.monotonic() - _HURRY_SECONDS:
            self._note_wait()
            self._prioritize()
        return not arrivals

    def has_awaited_data(self, seconds: float) -> bool:
        """Whether all open checks have been held up for so long by an outage of the store of the data."""
        return all(self._now - checker.awaits_data_since > seconds for checker in self._checkers if checker.pending)

    def tend(self, now: float, workers: Sequence[Child], ready: Container[object]) -> None:
        """Call after each poll, once the agent has started and reaped its workers."""
        self._waited_seconds += (now - self._now) * self._is_awaited()
        self._now = now
        self.take_samples(workers, ready)
        for checker in list(self._checkers):
            self._read_checker(checker)
        if self._is_starved():
            self._prioritize()
        self.decide_disputes(now)
        # A closed link is always readable. Polling it would take the core that its idle-priority process needs to exit.
        children = (*workers, *(checker.child for checker in self._checkers))
        links = {child.link.fileno() for child in children if not child.has_hung_up}
        for link in self._polled ^ links:
            self._poller.register(link, zmq.POLLIN if link in links else 0)
        self._polled = links

    def _read_worker(self, worker: Child) -> None:
        # A dead worker's socket may report a reset once, ahead of its unread messages.
        while (received := receive_with_file(worker.link))[0] or (received := receive_with_file(worker.link))[0]:
            message, file = _FROM_WORKER.decode(received[0]), received[1]
            match message:
                case PrioritizeChecks():
                    self._note_wait()
                case Unchecked():
                    self._warn_skipped(message.reason)
                case Finding():
                    self.finding = most_serious(self.finding, message)
                case SpotCheck() if file is None:
                    self._warn_skipped("this host has too many open files")
                    worker.tell(encode(SpotCheckResult(message.id, checked=False)))
                case SpotCheck() if file is not None:
                    self._step = message.step
                    if message.seal_at:  # Idle time comes on several cores at once, and each takes a checker.
                        self._wanted = max(self._wanted, (self._max_checkers + 1) // 2)
                    self._dispatch(_Request(worker, message, file))

    def _dispatch(self, request: _Request) -> None:
        """A sample that two checkers died on may be the cause of their deaths, so it is left unchecked."""
        checker = self._choose(request.message) if request.checkers_lost < 2 else None
        # A checker that has only just died still takes the request, which then goes to its successor.
        if not (
            checker and (send_with_file(checker.child.link, request.message, request.file) or checker.child.has_hung_up)
        ):
            self._warn_skipped("the process that runs them has died on a sample, or cannot take more")
            return _answer(request, encode(SpotCheckResult(request.message.id, checked=False)))
        checker.heard = checker.heard if checker.pending else self._now
        return checker.pending.append(request)

    def _gpu_of(self, check: SpotCheck) -> int:
        return slot_number(check.checked_by or check.worker) % self._gpus if self._gpus else 0

    def _choose(self, check: SpotCheck) -> _Checker | None:
        """A layer stays with one checker, so that only one builds it, and a slow layer waits behind no other."""
        candidates, layer = self._active_checkers(self._gpu_of(check)), check.layer
        if layer is None:
            return min(candidates, key=lambda checker: (len(checker.pending), checker.seconds_a_step), default=None)
        if own := next((checker for checker in candidates if layer in checker.layers), None):
            candidates = [other for other in candidates if own.should_give(layer, other)] or [own]
            del own.layers[layer]
        if chosen := min(candidates, key=lambda checker: checker.seconds_a_step, default=None):
            chosen.layers[layer] = check.seconds
        return chosen

    def _active_checkers(self, gpu: int) -> list[_Checker]:
        """It retires old checkers, and starts a new one if all have work."""
        for checker in (checker for checker in self._checkers if not checker.retiring):
            paid_off = _SETUP_SHARE * (self._now - checker.started) >= checker.setup_seconds - _FREE_SETUP_SECONDS
            if paid_off and checker.setup_seconds and abs(self._step - checker.first_step) >= _LIFETIME_STEPS:
                checker.retiring = True
                checker.child.hang_up()
        active = [checker for checker in self._checkers if not checker.retiring and checker.gpu == gpu]
        if (
            len(active) < self._wanted
            and all(checker.pending or checker.layers for checker in active)
            and (child := self._try_to_start(gpu))
        ):
            idle = self._may_idle and self._step >= self._priority_until and _set_policy(child, os.SCHED_IDLE)
            active.append(_Checker(child, self._step, self._now, self._now, idle, gpu))
            self._checkers.append(active[-1])
        return active

    def _try_to_start(self, gpu: int) -> Child | None:
        """Returns None on failure: a host that is short of memory or processes should keep training."""
        try:
            return self._start(gpu) if self._now >= self._start_at else None
        except (UnbrokenError, OSError) as error:
            self._start_at = self._now + _RESTART_SECONDS
            self._warn_skipped("the process that runs them cannot be started", str(error))
            return None

    def _note_wait(self) -> None:
        """Training is about to wait for the checks. If it keeps having to, one more checker is allowed."""
        if self._step >= self._growing_until:
            self._grown_at = self._now
        elif self._now - self._grown_at > _GROWTH_SECONDS and all(c.setup_seconds for c in self._checkers):
            self._grown_at, self._wanted = self._now, min(self._wanted + 1, self._max_checkers)
        self._growing_until = self._step + _PRIORITY_STEPS
        if self._step < self._priority_until:
            self._priority_until = self._growing_until
        self._awaited_up_to = time.monotonic()

    def _is_awaited(self) -> bool:
        idle = (request for checker in self._checkers if checker.idle for request in checker.pending)
        return any(request.arrived <= self._awaited_up_to and request.counts() for request in idle)

    def _is_starved(self) -> bool:
        """A waiting worker leaves its core to the checkers, unless something else on the host takes it."""
        if self._waited_seconds < _PATIENCE_SECONDS:
            return False
        waited, self._waited_seconds = self._waited_seconds, 0.0
        used = sum(checker.cpu_seconds_since_last_asked() for checker in self._checkers)
        # Only a checker with priority is ever taken for hung.
        is_silent = any(checker.pending and self._now - checker.heard > CHECK_SECONDS for checker in self._checkers)
        return used < _STARVED * waited or is_silent

    def _prioritize(self) -> None:
        """Gives the checkers the workers' priority."""
        self._priority_until = self._step + _PRIORITY_STEPS
        for checker in [checker for checker in self._checkers if checker.idle]:
            checker.idle = False
            # Only a privileged user may raise a priority. For others, a new checker takes over.
            if not _set_policy(checker.child, os.SCHED_OTHER):
                self._may_idle = False
                checker.retiring = checker.replaced = True
                checker.child.kill()
        for checker in [checker for checker in self._checkers if checker.replaced]:
            while checker.pending:
                self._dispatch(checker.pending.pop(0))

    def _read_checker(self, checker: _Checker) -> None:
        ended = checker.child.has_ended  # Checked first, so that its last answers are read.
        while (received := receive_with_file(checker.child.link))[0]:
            answer = _FROM_CHECKER.decode(received[0])
            if isinstance(answer, Unchecked):
                self._warn_skipped(answer.reason)
            elif isinstance(answer, AwaitsData):
                checker.awaits_data_since = self._now
            elif checker.pending:
                checker.awaits_data_since = math.inf
                checker.heard, checker.setup_seconds = self._now, answer.setup_seconds
                self._take_answer(checker.pending.pop(0), answer)
        if checker.pending and self._is_stuck(checker):
            checker.retiring = True
            checker.child.kill()
        if ended:
            checker.child.poll()
            self._checkers.remove(checker)
            self._failures += bool(checker.pending)
            if checker.pending and self._failures >= _MAX_FAILURES:
                self._start_at = self._now + _RESTART_SECONDS
                self._warn_skipped("the process that runs them keeps ending without an answer")
            for request in checker.pending:
                request.checkers_lost += 1
                self._dispatch(request)

    def _take_answer(self, request: _Request, answer: SpotCheckResult) -> None:
        check, self._failures = request.message, 0
        if answer.difference and check.checked_by and not answer.certain:
            self._disputes.append((self._now + _LATE_SECONDS, check.finding(answer)))
        elif answer.difference:
            self.finding = most_serious(self.finding, check.finding(answer))
        for subject, raised in answer.raised.items():
            self._errors[subject] = self._errors[subject] + 1 if raised else 0
            if self._errors[subject] == _MAX_FAILURES:
                self._warn_skipped("the job fails in a fresh process", f"That concerns {subject}. {answer.error}")
        request.checked &= answer.checked
        if not self._trace_side_effects(request, answer):
            _answer(request, encode(msgspec.structs.replace(answer, raised={}, checked=request.checked)))

    def decide_disputes(self, now: float) -> None:
        self.finding = most_serious(self.finding, *(finding for due, finding in self._disputes if due <= now))
        self._disputes = [(due, finding) for due, finding in self._disputes if due > now]

    def _trace_side_effects(self, request: _Request, answer: SpotCheckResult) -> bool:
        """Starts a one-off checker for each new kind of write to shared state. If True, that checker will answer."""
        if answer.difference or self._side_effects.issuperset(answer.side_effects):
            return False
        if (child := self._try_to_start(self._gpu_of(request.message))) is None:
            return False
        self._side_effects.update(answer.side_effects)
        if not send_with_file(child.link, SpotCheck(answer.id, self._step, True), request.file):
            child.kill()
        child.hang_up()
        checker = _Checker(child, self._step, self._now, self._now, idle=False, retiring=True, pending=[request])
        self._checkers.append(checker)
        return True

    def _is_stuck(self, checker: _Checker) -> bool:
        """Whether the checker hangs or is frozen."""
        if checker.idle or (silence := self._now - checker.heard) < _GROWTH_SECONDS:
            return False
        return silence > self._timeout or checker.child.frozen

    def _warn_skipped(self, reason: str, detail: str = "") -> None:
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


def is_sealed(file: int, seal_at: int) -> bool:
    """See comm/sample_files.py. That module imports PyTorch, which the agent does without."""
    return os.fstat(file).st_size > seal_at
