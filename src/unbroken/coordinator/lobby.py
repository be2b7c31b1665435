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

    def opens(self, ready: Set[str], more_coming: bool, team: int, now: float, step_seconds: float) -> bool:
        """At a step's end. They wait for others only until that would have cost as much as a halt of their own."""
        more_coming |= len(ready) > 1 and not ready <= self._since.keys()  # A rack's hosts start one by one.
        self._since = {worker: self._since.get(worker, now) for worker in ready}
        if not ready:
            return False
        waits = [now + step_seconds - since for since in self._since.values()]  # By the next step's end.
        overdue = max(waits) >= _HORIZON or sum(waits) / (team + len(ready)) >= halt_seconds(team)
        return overdue or (not more_coming and pay_for_a_halt(len(ready), team))
