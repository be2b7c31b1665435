"""Measures the links between sites from the run's own traffic.

A link has carried at least what any one connection got, what the step sent in its time, and what the all-reduces sent
in theirs. The largest of the three is its rate if connections were held back. Otherwise it is only a lower bound,
which can raise the estimate but not lower it.
"""

import math
import statistics
from collections import defaultdict, deque
from collections.abc import Mapping

from unbroken.comm.messages import Path, Vote
from unbroken.plan.layout import Layout
from unbroken.plan.sites import Crossing, Pair, SiteLink, SiteLinks

_SAMPLES = 3
"""A stall only ever lowers a rate, so the best of so many steps counts."""
_MIN_CHANGE = math.log(1.5)
"""A smaller change of the rate is not worth a new plan."""
_FORGET_SECONDS = 600.0
"""A link that the run has not used for this long may have become faster, so its site gets another chance."""


class SiteLinkMeter:
    def __init__(self) -> None:
        self.links = SiteLinks()
        self._rates: dict[Pair, deque[float]] = defaultdict(lambda: deque(maxlen=_SAMPLES))
        self._used_at: dict[Pair, float] = {}

    def observe(
        self,
        layout: Layout,
        votes: Mapping[str, Vote],
        sites: Mapping[str, str],
        crossings: Mapping[Pair, Crossing],
        step_seconds: float,
        now: float,
    ) -> bool:
        """Takes a step, with the site of each worker. Returns whether the `links` have changed."""
        paths: dict[Pair, list[Path]] = defaultdict(list)
        for worker, vote in votes.items():
            for site, path in vote.paths.items():
                paths[frozenset((sites[worker], site))].append(path)
        # The last worker of a group to finish its passes waits for nothing but the network.
        spanning = (group for group in layout.dp_groups if len({sites[worker] for worker in group}) > 1)
        all_reduce = max((min(votes[worker].all_reduce for worker in group) for group in spanning), default=0.0)

        measured = dict(self.links.measured)
        for pair, crossing in crossings.items() if step_seconds else ():
            self._used_at[pair] = now
            bound = max(sum(crossing) / step_seconds, crossing.sums / (all_reduce or step_seconds))
            self._rates[pair].append(_rate(paths[pair], bound, self.links.between(pair).rate))
            rate, known = max(self._rates[pair]), measured.get(pair)
            has_changed = known is None or abs(math.log(rate / known.rate)) > _MIN_CHANGE
            if has_changed and len(self._rates[pair]) == _SAMPLES:
                round_trip = min((path.round_trip for path in paths[pair]), default=SiteLink().round_trip)
                measured[pair] = SiteLink(rate, round_trip)
        for pair in [pair for pair, used_at in self._used_at.items() if now - used_at > _FORGET_SECONDS]:
            del self._used_at[pair], self._rates[pair]
            measured.pop(pair, None)
        if measured == self.links.measured:
            return False
        self.links = SiteLinks(measured)
        return True


def _rate(paths: list[Path], bound: float, estimate: float) -> float:
    rate = max([bound, 1.0, *(path.rate for path in paths)])
    busy = [path for path in paths if path.sent and path.rate]
    was_full = busy and statistics.fmean([path.was_full for path in busy], [path.sent for path in busy]) > 0.5
    return rate if was_full else max(rate, estimate)
