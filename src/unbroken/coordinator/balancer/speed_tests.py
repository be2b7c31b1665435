"""One round of speed tests between hosts, and what it shows.

A suspect trades filler with a partner. At the same time that partner trades as much with a third host, as a control.
So a link counts as thin only beside one that has just proved faster, and not if all links are thin or all are busy.

If most links are thin, the step's traffic does not show which hosts could be partners. A survey finds them: a few hosts
all trade filler with each other.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import permutations
from typing import NamedTuple

from unbroken.comm import messages as m

_TEST_SECONDS, _FEWEST_BYTES, _MOST_BYTES = 0.6, 256 << 10, 32 << 20
"""A test sends what the suspect's link seems to carry in this time, within these bounds."""
_SURVEY_DIVISOR = 3
"""A survey sends less to each peer, since it has several."""
_CLEARLY_FASTER = 4
_RESOLUTION = 0.05
"""Seconds. The last acknowledgement of a test may be delayed for about so long."""


class Trial(NamedTuple):
    """The first three are workers, on different links."""

    suspect: m.Peer
    partner: m.Peer
    third: m.Peer
    expected: float
    """The suspect's rate, as far as it is known. Rates are in bytes a second."""


class Survey(NamedTuple):
    peers: Sequence[m.Peer]
    expected: float


class Finding(NamedTuple):
    """About one direction of a suspect's link."""

    rate: float
    shortfall: float
    """How many times as fast the control was."""


class SpeedTests:
    def __init__(self, seq: m.SequenceNumber, trials: Sequence[Trial], began: float, survey: Survey | None) -> None:
        self.seq, self.trials, self.began, self.has_survey = seq, trials, began, survey is not None
        peers: dict[str, dict[str, tuple[str, int]]] = defaultdict(dict)
        if survey:
            for one, other in permutations(survey.peers, 2):
                peers[one.id][other.id] = other.address, _size(survey.expected) // _SURVEY_DIVISOR
        for trial in sorted(trials, key=lambda trial: trial.expected):  # A pair of several trials gets the most.
            size = _size(trial.expected)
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

    def had_a_slow_control(self, trial: Trial) -> bool:
        """Then the trial could not have shown a thin link."""
        controls = self._flow(trial.third.id, trial.partner.id), self._flow(trial.partner.id, trial.third.id)
        return any(flow and flow.seconds > _TEST_SECONDS / 2 for flow in controls)

    def fastest(self) -> set[str]:
        """The workers that traded with another clearly faster, both ways, than the slowest quarter of the tests."""
        rates = {(one, other): _rate(flow) for one, flows in self._flows.items() for other, flow in flows.items()}
        least = _CLEARLY_FASTER * sorted(rates.values())[len(rates) // 4] if rates else 0.0
        return {one for (one, other), rate in rates.items() if min(rate, rates.get((other, one), 0)) >= least}

    def _flow(self, sender: str, receiver: str) -> m.Flow | None:
        flow = self._flows.get(sender, {}).get(receiver)
        return flow if flow and flow.sent > 0 else None


def _size(expected: float) -> int:
    return int(min(max(_TEST_SECONDS * expected, _FEWEST_BYTES), _MOST_BYTES))


def _rate(flow: m.Flow) -> float:
    return flow.sent / max(flow.seconds, _RESOLUTION)
