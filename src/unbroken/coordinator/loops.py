"""Ends a run that goes round in a circle, by the setbacks that its hosts have had with no step since.

A SIGKILL does not say who sent it. A call that exhausts a memory limit is struck every time, at the same step, but so
is a call that takes up most of a step that a storm of kills never lets end. An experiment tells them apart: the workers
wait, and make no call. A storm kills them all the same, whereas the job's own kills cease until the call is made again.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from unbroken.comm import messages as m

_KILLS, _MEMORY_KILLS = 8, 4
"""The attempts that must have ended in a kill: of unknown cause, and by a kernel that had run out of memory."""
_KILLS_BEFORE, _KILLS_AFTER = 5, 2
"""The attempts that end in a kill before the workers wait, and after that. A storm may have ended during the wait."""
_WAIT, _LEAST_WAIT = 6, 2
"""The wait lasts so many times the longest attempt that ended in a kill, and at least so many deadlines."""
_SHARE = 0.8
"""At least this share of the kills at one step must have been in the same call."""
_CRASHES = 3
"""Crashes of coordinators, leaving out the host that has had most."""
_ADVICE = "make the call need less, or lower --memory or --workers."


@dataclass
class _Experiment:
    """A wait that tests whether one call at one step causes the kills."""

    step: int
    call: str
    seconds: float
    waited: dict[int, tuple[float, float]] = field(default_factory=dict)
    """For each generation in which the workers have waited, from when until when."""
    loads: set[int] = field(default_factory=set)
    """The generations whose layouts have been loaded since the experiment was decided on."""
    is_in_loading: bool = False
    """Whether the call is made as a layout is loaded, so that the workers must wait before that."""

    @property
    def is_over(self) -> bool:
        return sum(end - start for start, end in self.waited.values()) >= self.seconds


class LoopDetector:
    """`blames_job` says whether so many attempts have failed, even if one host that is not needed is excused."""

    def __init__(
        self,
        blames_job: Callable[[Sequence[m.Fault], int], bool],
        deadline: float,
        first_generation: int = 0,
        warn: Callable[[str], None] = lambda _: None,
    ) -> None:
        self.blames_job = blames_job
        self._deadline, self._first_generation, self._warn = deadline, first_generation, warn
        self._experiment: _Experiment | None = None
        self._excused = 0
        """The kills up to this generation were a storm's."""
        self._setbacks: dict[str, tuple[m.Setback, ...]] = {}

    def hear(self, host: str, setbacks: tuple[m.Setback, ...]) -> str | None:
        """Takes a host's heartbeat. Returns the error message if the run has failed."""
        known = self._setbacks.pop(host, ())
        if not setbacks:
            return None
        self._setbacks[host] = setbacks
        verdicts = (self._verdict(setback) for setback in setbacks if setback not in known)
        return next(filter(None, verdicts), None)

    def stepped(self, step: int) -> None:
        """For the hosts that have gone, and so cannot take their setbacks back."""
        self._setbacks = {host: own for host, own in self._setbacks.items() if own[-1].step >= step}

    def agreed(self, step: int) -> None:
        if self._experiment and self._experiment.step < step:
            self._experiment = None

    def waits(self, generation: int, now: float) -> bool:
        """Whether the workers, which are idle, must stay so. Ask often meanwhile, and then begin a new generation."""
        if not (experiment := self._experiment) or experiment.is_over:
            return False
        if not experiment.waited:
            self._warn(
                f"Workers keep being killed in {experiment.call} at step {experiment.step + 1}. They now wait for up "
                f"to {experiment.seconds:.0f} s, which shows whether the job causes that."
            )
        experiment.waited[generation] = experiment.waited.get(generation, (now, now))[0], now
        return True

    @property
    def is_experimenting(self) -> bool:
        return self._experiment is not None

    @property
    def suspects_loading(self) -> bool:
        """Whether the workers must wait before they load their next layout."""
        return bool(self._experiment and self._experiment.is_in_loading and not self._experiment.is_over)

    def began_loading(self, generation: int) -> None:
        if self._experiment and not self._experiment.is_over:
            self._experiment.loads.add(generation)

    def _verdict(self, latest: m.Setback) -> str | None:
        setbacks = [setback for own in self._setbacks.values() for setback in own]
        alike = [setback for setback in setbacks if setback.kind == latest.kind]
        if latest.kind == "coordinator":
            by_others = len(alike) - max(Counter(crash.process for crash in alike).values())
            return latest.describe_crashes(len(alike)) if latest.final or by_others >= _CRASHES else None
        failed = f"The job failed at step {latest.step + 1}:"
        if latest.kind == "memory" and self._repeats(alike, _MEMORY_KILLS):
            where = f", the last in {latest.what}" if latest.what else ""
            return f"{failed} one worker after another was killed for lack of memory{where}. To go on, {_ADVICE}"
        at_that_step = [kill for kill in alike if kill.step == latest.step]
        if self._call_causes(latest, at_that_step):
            cause = "got SIGKILL, or exited, in"
            return f"{failed} one worker after another {cause} {latest.what}. If memory ran out, {_ADVICE}"
        return None

    def _call_causes(self, latest: m.Setback, at_that_step: Sequence[m.Setback]) -> bool:
        """Whether the call of the `latest` kill has proved to be its cause. Begins or ends an experiment if due."""
        experiment = self._experiment
        if experiment and latest.attempt in experiment.waited:
            self._experiment, self._excused = None, max(experiment.waited)
            return False
        kills = [kill for kill in at_that_step if kill.attempt > self._excused]
        in_that_call = [kill for kill in kills if kill.what == latest.what != ""]
        if len(in_that_call) < _SHARE * len(kills) or not self._repeats(in_that_call, _KILLS_BEFORE):
            return False
        if experiment and (experiment.step, experiment.call) == (latest.step, latest.what):
            experiment.is_in_loading |= latest.attempt in experiment.loads
            since = {kill.attempt for kill in in_that_call if kill.attempt > max(experiment.waited, default=0)}
            return experiment.is_over and len(since) >= _KILLS_AFTER and self._repeats(in_that_call, _KILLS)
        if latest.attempt >= self._first_generation:  # Or frequent failovers would keep the workers waiting for ever.
            seconds = max(_LEAST_WAIT * self._deadline, *(_WAIT * kill.seconds for kill in in_that_call))
            self._experiment = _Experiment(latest.step, latest.what, seconds)
        return False

    def _repeats(self, kills: Sequence[m.Setback], limit: int) -> bool:
        return self.blames_job([m.Fault(f"{k.process}-", "crashed", k.step, k.attempt) for k in kills], limit)
