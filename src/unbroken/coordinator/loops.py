"""Ends a run that goes round in a circle, by the setbacks that its hosts have had with no step since.

A SIGKILL usually comes from outside, and says nothing about the call that it hits. But a storm of them strikes
anywhere, whereas a call that exhausts the memory is struck every time, at the same step.
"""

from collections import Counter
from collections.abc import Callable, Sequence

from unbroken.comm import messages as m

_KILLS, _MEMORY_KILLS = 8, 4
"""The attempts that must have ended in a kill: of unknown cause, and by a kernel that had run out of memory."""
_SHARE = 0.8
"""At least this share of the kills at one step must have been in the same call."""
_CRASHES = 3
"""Crashes of coordinators, leaving out the host that has had most."""
_ADVICE = "make the call need less, or lower --memory or --workers."


class LoopDetector:
    """`blames_job` says whether so many attempts have failed, even if one host that is not needed is excused."""

    def __init__(self, blames_job: Callable[[Sequence[m.Fault], int], bool]) -> None:
        self.blames_job = blames_job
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
        in_that_call = [kill for kill in at_that_step if kill.what == latest.what != ""]
        if len(in_that_call) >= _SHARE * len(at_that_step) and self._repeats(in_that_call, _KILLS):
            cause = "got SIGKILL, or exited, in"
            return f"{failed} one worker after another {cause} {latest.what}. If memory ran out, {_ADVICE}"
        return None

    def _repeats(self, kills: Sequence[m.Setback], limit: int) -> bool:
        return self.blames_job([m.Fault(f"{k.process}-", "crashed", k.step, k.attempt) for k in kills], limit)
