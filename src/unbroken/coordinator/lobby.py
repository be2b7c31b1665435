"""Newcomers wait until they are worth a halt. It stops everybody, and in a crowd one more worker adds very little."""

from collections.abc import Set

from unbroken.plan.costs import halt_seconds

_HORIZON = 60.0
"""Seconds within which newcomers must pay for their halt. Nobody waits longer, whether it pays or not."""


def pay_for_a_halt(newcomers: int, team: int) -> bool:
    return _HORIZON * newcomers / (team + newcomers) >= halt_seconds(team)


class Lobby:
    def __init__(self) -> None:
        self._since: dict[str, float] = {}

    def opens(self, ready: Set[str], coming: Set[str], team: int, now: float, step_seconds: float) -> bool:
        """At a step's end. They wait for others only until that would have cost as much as a halt of their own."""
        trickling = len(ready) > 1 and not ready <= self._since.keys()  # A rack's hosts start one by one.
        # A fault ends every course, so those that are `coming` may have been ready before. Their wait goes on.
        self._since = {w: self._since.get(w, now) for w in ready | (coming & self._since.keys())}
        if not ready:
            return False
        waits = [now + step_seconds - self._since[worker] for worker in ready]  # By the next step's end.
        overdue = max(waits) >= _HORIZON or sum(waits) / (team + len(ready)) >= halt_seconds(team)
        return overdue or (not coming and not trickling and pay_for_a_halt(len(ready), team))
