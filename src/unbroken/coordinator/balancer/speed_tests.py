"""One round of speed tests between hosts, and what it shows.

A suspect trades filler with a partner. At the same time that partner trades as much with a third host, as a control.
So a link counts as thin only beside one that has just proved faster, and not if all links are thin or all are busy.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from unbroken.comm import messages as m

_TEST_SECONDS, _FEWEST_BYTES, _MOST_BYTES = 0.6, 256 << 10, 32 << 20
"""A test sends what the suspect's link seems to carry in this time, within these bounds."""
_RESOLUTION = 0.05
"""Seconds. The last acknowledgement of a test may be delayed for about so long."""


class Trial(NamedTuple):
    """The first three are workers, on different links."""

    suspect: m.Peer
    partner: m.Peer
    third: m.Peer
    expected: float
    """The suspect's rate, as far as it is known. Rates are in bytes a second."""


class Finding(NamedTuple):
    """About one direction of a suspect's link."""

    rate: float
    shortfall: float
    """How many times as fast the control was."""


class SpeedTests:
    def __init__(self, seq: m.SequenceNumber, trials: Sequence[Trial], began: float) -> None:
        self.seq, self.trials, self.began = seq, trials, began
        peers: dict[str, dict[str, tuple[str, int]]] = defaultdict(dict)
        for trial in sorted(trials, key=lambda trial: trial.expected):  # A pair of several trials gets the most.
            size = int(min(max(_TEST_SECONDS * trial.expected, _FEWEST_BYTES), _MOST_BYTES))
            for end in (trial.suspect, trial.third):
                peers[end.id][trial.partner.id] = trial.partner.address, size
                peers[trial.partner.id][end.id] = end.address, size
        self.orders = {worker: m.SpeedTest(seq, own) for worker, own in peers.items()}
        self._flows: dict[str, Mapping[str, m.Flow]] = {}
        """By sender and receiver."""

    def collect(self, live: Mapping[str, m.Report]) -> bool:
        """Takes the results from the workers' reports. Returns whether no more will come."""
        for worker in self.orders.keys() & live.keys():
            if (result := live[worker].speed_test) and result.seq == self.seq:
                self._flows[worker] = result.flows
        return self.orders.keys() & live.keys() <= self._flows.keys()

    def finding(self, trial: Trial, carried: Sequence[float]) -> Finding | None:
        """For the suspect's worse direction. None unless all of the trial's filler has been timed.

        The test has shared the link with training. So the link is as fast as what that has `carried`, out and in.
        """
        suspect, partner, third = trial.suspect.id, trial.partner.id, trial.third.id
        tests = self._flow(suspect, partner), self._flow(partner, suspect)
        controls = self._flow(third, partner), self._flow(partner, third)
        findings = []
        for test, control, at_least in zip(tests, controls, carried, strict=True):
            if test is None or control is None:
                return None
            rate = max(_rate(test), at_least)
            # A control that has sent more can show a higher rate than the test could have.
            findings.append(Finding(rate, min(_rate(control), test.sent / _RESOLUTION) / rate))
        return max(findings, key=lambda finding: finding.shortfall)

    def fastest(self) -> set[str]:
        """The workers at both ends of the tests that were at least half as fast as the best."""
        rates = {(one, other): _rate(flow) for one, flows in self._flows.items() for other, flow in flows.items()}
        least = max(rates.values(), default=math.inf) / 2
        return {one for (one, other), rate in rates.items() if min(rate, rates.get((other, one), 0)) >= least}

    def _flow(self, sender: str, receiver: str) -> m.Flow | None:
        flow = self._flows.get(sender, {}).get(receiver)
        return flow if flow and flow.sent > 0 else None


def _rate(flow: m.Flow) -> float:
    return flow.sent / max(flow.seconds, _RESOLUTION)
