"""How long each call into the user's code may take (`--call-timeout`), and whether the current one has exceeded that.

The training thread says when calls begin and end. The network thread keeps the time, so a freeze of the whole process
counts neither against a call nor towards its measured time.
"""

import re
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass

from unbroken.comm.messages import SlowCall
from unbroken.comm.stacks import stack_of
from unbroken.comm.timings import FIRST_CALL
from unbroken.numerics.names import BUILDING
from unbroken.preflight.profile import CallTimes

_OVERRUN = 0.97
"""The fraction of its timeout at which a call counts as hung, which leaves time to tell the coordinator."""
_MARGIN = 3
"""By default, a call may take this many times its longest measured time."""
_FIRST_MARGIN = 10
"""The same factor for a first call, which only the preflight has measured, on an otherwise idle host."""
_TRIAL_UPDATES = 2
"""A call that overran its timeout gets longer only until this many updates have begun, unless it is slow again."""
_EXCUSED = 5
"""One call may spend this many first-call timeouts in `_EXCUSES`. That time does not count against its own timeout."""
_EXCUSES = re.compile(
    r"/(torch/(_dynamo/convert_frame|_inductor/(compile_fx|codecache|async_compile)|utils/cpp_extension)"
    r"|triton/(compiler/compiler|runtime/autotuner)|numba/core/compiler|unbroken/data/s3_objects)\.py$"
)
"""Files that are on the stack only while code is compiled, or during a request to S3, which has its own timeout."""


@dataclass(slots=True)
class _Call:
    name: str
    timeout: float
    first: bool
    began: float
    timed: bool = False
    """Whether the network thread has seen this call running."""
    seconds: float = 0.0
    excused: float = 0.0
    """Seconds in `_EXCUSES`, which are not among `seconds`."""


class CallTimer:
    def __init__(
        self, deadline: float, fixed: float | None, preflight: Mapping[str, CallTimes], restarted: bool
    ) -> None:
        """`fixed` is `--call-timeout`, if it was given. Create the timer on the training thread."""
        self.slowest: SlowCall | None = None
        """The call whose measured time has raised its timeout furthest above the deadline, if any has."""
        self._deadline, self._fixed, self._preflight, self._restarted = deadline, fixed, preflight, restarted
        self._generous = FIRST_CALL * max(deadline, fixed or 0)
        self._thread = threading.get_ident()
        self._call: _Call | None = None
        self._now = 0.0
        self._longest: dict[str, float] = {}
        """The longest measured seconds of each call, leaving out first calls."""
        self._timeouts: dict[str, float] = {}
        """The timeout of each call that has run at least once."""
        self._on_trial: dict[str, tuple[float, int]] = {}
        """For each call that has just overrun, its timeout for now, and the updates for which that holds."""
        self._overran: set[str] = set()
        """The calls whose last overrun was not taken as a measurement."""
        self._brief: set[str] = set()
        """The calls whose last run was no first call, and ended before any tick saw it."""
        self._kinds: set[str] = set()
        """The names of the calls so far, without the numbers of their layers."""
        for name, times in preflight.items():
            if not name.startswith(BUILDING):
                self._measured(name, times.shortest)

    def announce(self, name: str, began: float = 0.0) -> float:
        """Ends the current call, and begins the next unless `name` is empty. `began` is for a call that is under way.

        Returns the seconds for which the new call may hold the GIL before the agent counts it as hung.
        """
        # Most calls end between two ticks, and the second such call in a row has nothing to teach.
        ended = self._call
        if ended and (ended.timed or ended.first or ended.name not in self._brief):
            self._learn_from(ended)
        if not name:
            self._call = None
            return self._generous
        began = began or time.monotonic()
        if timeout := self._timeouts.get(name):
            self._call = _Call(name, max(timeout, self._on_trial.get(name, (0, 0))[0]), first=False, began=began)
        else:
            self._call = _Call(name, timeout := self._first_timeout(name), first=True, began=began)
            return max(timeout, self._deadline)
        return self._deadline

    @property
    def in_routine_call(self) -> bool:
        """Whether the current call has nothing to teach unless a tick sees it."""
        return (call := self._call) is not None and not call.first and call.name in self._brief

    def begin_update(self) -> None:
        self._on_trial = {name: (timeout, left - 1) for name, (timeout, left) in self._on_trial.items() if left > 1}

    @property
    def in_long_call(self) -> bool:
        """Whether the current call has used half of its timeout, so that `overrun` should be asked more often."""
        return (call := self._call) is not None and call.seconds > call.timeout / 2

    def overrun(self, now: float) -> int:
        """How many of its timeouts the current call has lasted. The network thread calls this at each tick."""
        call, elapsed, self._now = self._call, now - self._now, now
        if call is None:
            return 0
        elapsed, call.timed = elapsed if call.timed else min(elapsed, time.monotonic() - call.began), True
        # The stack is examined only for calls that have lasted some ticks, which keeps short ones cheap.
        if call.seconds > call.timeout / 20 and call.excused < _EXCUSED * self._generous and self._is_excused():
            call.excused += elapsed
        else:
            call.seconds += elapsed
        return int(call.seconds / (_OVERRUN * call.timeout))

    def _learn_from(self, ended: _Call) -> None:
        """One overrun is no measurement. If the call is that slow by nature, its retry or its next overrun is one."""
        if ended.name.startswith(BUILDING):
            return
        if ended.timed or ended.first:
            self._brief.discard(ended.name)
        else:
            self._brief.add(ended.name)
        seconds = ended.seconds
        overran = seconds >= _OVERRUN * ended.timeout
        if overran and ended.name in self._overran:
            self._overran.remove(ended.name)
        elif overran:
            self._overran.add(ended.name)
            if not self._fixed:
                self._on_trial[ended.name] = _MARGIN * seconds, _TRIAL_UPDATES
            seconds = 0.0
        if not ended.first and seconds > self._longest.get(ended.name, 0):
            self._measured(ended.name, seconds)
        longest = max(seconds, self._longest.get(ended.name, 0))
        self._timeouts[ended.name] = self._fixed or max(self._deadline, _MARGIN * longest)

    def _first_timeout(self, name: str) -> float:
        """First calls get longer. Not on a restarted worker, or a call that always hangs would take long to fail."""
        kind, times = re.sub(r"\d+", "", name), self._preflight.get(name)
        measured = max(self._fixed or self._deadline, _FIRST_MARGIN * times.longest if times else 0)
        unknown = times is None or not (kind in self._kinds or self._restarted)
        self._kinds.add(kind)
        if name.startswith(BUILDING):  # A layer that is built again starts cold again.
            layer = re.compile(rf"{re.escape(name.removeprefix(BUILDING))}\b")
            self._timeouts = {call: timeout for call, timeout in self._timeouts.items() if not layer.search(call)}
        return max(measured, self._generous) if unknown or name.startswith(BUILDING) else measured

    def _measured(self, name: str, seconds: float) -> None:
        self._longest[name] = seconds
        if not self._fixed and _MARGIN * seconds > (self.slowest.timeout if self.slowest else self._deadline):
            self.slowest = SlowCall(name, seconds, _MARGIN * seconds)

    def _is_excused(self) -> bool:
        return any(_EXCUSES.search(frame.f_code.co_filename) for frame in stack_of(self._thread))
