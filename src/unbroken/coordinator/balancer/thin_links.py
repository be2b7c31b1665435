"""Finds the hosts whose links are far thinner than the others', and finds out when they are well again.

A step's traffic gives only suspects: a slow flow has two ends, and a host that has been left out has no traffic at all.
So a verdict changes only by two speed tests in a row (speed_tests.py). See journal/thin-links.md.
"""

import math
import random
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from unbroken.comm import messages as m
from unbroken.coordinator.balancer.first_speeds import machine
from unbroken.coordinator.balancer.speed_tests import SpeedTests, Survey, Trial
from unbroken.coordinator.membership import Membership

_THINNER, _STILL_THINNER = 4, 2
"""A link is thin if its control is the first factor faster, and then for as long as that is the second."""
_STANDS_OUT = 1.5
"""A suspect's flows were held back this many times as long as those of the hosts that had little trouble."""
_FEWEST_SUSPECTS, _SUSPECTS_SHARE = 4, 1 / 8
"""One round tests no more than the larger of this number and this share of the hosts."""
_SLOWDOWN = 1.2
"""Once two steps in a row take this many times as long as before, suspects are tested without the usual wait."""
_OVERDUE = 3
"""Likewise once one step has lasted this many times as long."""
_SURVEYED, _SLOWDOWN_FOR_A_SURVEY = 6, 1.5
"""If a control was slow, so many hosts are surveyed: once, and again when the steps have slowed down by the factor."""
_RECENT_SECONDS = 1.0
"""Flows count for so long after their vote, since workers report those of short steps only now and then."""
# Durations, as multiples of --deadline.
_FIRST_WAIT, _LONGEST_WAIT = 2, 60
"""Between two searches for suspects. It doubles for as long as they find nothing."""
_RETEST, _LONGEST_RETEST = 2, 12
"""Between two tests of a thin link. It doubles with each relapse, and is longest while the run uses that link."""
_PATIENCE, _FORGET = 2, 120
"""For the results of a round, and for a host that has gone."""


@dataclass
class _Record:
    """Of a link that has failed a test."""

    rate: float
    tested_at: float
    wait: float = _RETEST
    is_in_doubt: bool = False
    """Whether its last test contradicted the verdict."""
    seen_at: float = 0.0


@dataclass
class _Traffic:
    """The flows of one link that the network has held back."""

    sent: list[m.Flow] = field(default_factory=list)
    received: list[m.Flow] = field(default_factory=list)

    @property
    def seconds(self) -> float:
        return sum(flow.seconds for flow in (*self.sent, *self.received))

    @property
    def rates(self) -> tuple[float, float]:
        """What the link carried while it was busy, out and in. 0 if nothing was held back."""
        return _rate(self.sent), _rate(self.received)

    @property
    def slower_rate(self) -> float:
        return min(filter(None, self.rates), default=0.0)


class ThinLinks:
    def __init__(self, deadline: float, generation: int, membership: Membership) -> None:
        self.thin: dict[str, m.ThinLink] = {}
        """By `link_of`."""
        self._deadline, self._membership = deadline, membership
        self._seq = m.SequenceNumber(generation, 0)
        self._tests: SpeedTests | None = None
        self._records: dict[str, _Record] = {}
        self._held: dict[str, tuple[float, Mapping[str, m.Flow]]] = {}
        """By worker: when it last voted with `Vote.held_flows`, and those."""
        self._placed: set[str] = set()
        self._fast: set[str] = set()
        """The workers that were clearly faster than others in the last round."""
        self._survey: Survey | None = None
        self._may_survey, self._surveyed_at = True, -math.inf
        self._search_at, self._searched_at, self._wait = 0.0, -math.inf, _FIRST_WAIT
        self._stepped_at: deque[float] = deque(maxlen=3)
        self._usual_step, self._hurried_at = math.inf, -math.inf

    def of(self, worker: str) -> m.ThinLink | None:
        return self.thin.get(link_of(self._membership.live[worker].peer)) if self.thin else None

    def has_failed_a_test(self, worker: str) -> bool:
        """Whether its link is thin, or one more test would say so."""
        report = self._membership.live.get(worker)
        link = link_of(report.peer) if report else ""
        return link in self.thin or (link in self._records and self._records[link].is_in_doubt)

    def workers(self) -> dict[str, m.ThinLink]:
        """The live ones that have a thin link."""
        return {worker: link for worker in (self._membership.live if self.thin else ()) if (link := self.of(worker))}

    def inherit(self, links: Sequence[m.ThinLink]) -> None:
        now = self._membership.now
        self.thin = {link.name: link for link in links}
        self._records = {link.name: _Record(link.rate, now, seen_at=now) for link in links}

    def observe(self, votes: Mapping[str, m.Vote]) -> None:
        """Takes a step."""
        now, self._placed = self._membership.now, set(votes)
        self._held = {worker: held for worker, held in self._held.items() if now - held[0] < _RECENT_SECONDS}
        self._held |= {worker: (now, vote.held_flows) for worker, vote in votes.items() if vote.held_flows}
        self._stepped_at.append(now)
        if len(self._stepped_at) == 3:
            first, second, _ = self._stepped_at
            shorter, longer = sorted((second - first, now - second))
            self._usual_step = min(self._usual_step, longer)
            if shorter > _SLOWDOWN * self._usual_step:
                self._may_survey |= shorter > _SLOWDOWN_FOR_A_SURVEY * self._usual_step
                self._usual_step = longer
                self._search_at = min(self._search_at, self._searched_at + self._deadline)

    def start_tests(self) -> Mapping[str, m.SpeedTest]:
        """Call this often. Returns the messages to send, by worker."""
        if self._tests:
            return {}
        now, due, survey = self._membership.now, self._due(), self._survey
        self._hurry_if_stuck()
        is_search = now >= self._search_at and survey is None and bool(self._flows())
        if not (due or is_search or survey):
            return {}
        peers, traffic = self._one_worker_each(), self._traffic()
        for link in due:
            record = self._records[link]
            record.tested_at, record.seen_at = now, now if link in peers else record.seen_at
        expected = {link: self._records[link].rate for link in due}
        if is_search:
            expected = {link: traffic[link].slower_rate for link in self._suspects(traffic, peers)} | expected
            self._searched_at, self._search_at = now, now + self._wait * self._deadline
            self._wait = min(2 * self._wait, _LONGEST_WAIT)
        self._seq, self._survey = m.SequenceNumber(self._seq.generation, self._seq.number + 1), None
        trials = list(self._trials({link: rate for link, rate in expected.items() if link in peers}, peers, traffic))
        for link in set(due) - {link_of(trial.suspect) for trial in trials}:
            self._records[link].is_in_doubt = False
        self._tests = SpeedTests(self._seq, trials, now, survey) if trials or survey else None
        return self._tests.orders if self._tests else {}

    def _hurry_if_stuck(self) -> None:
        """Once for each step that is long overdue."""
        now, last_step_at = self._membership.now, self._stepped_at[-1] if self._stepped_at else 0.0
        if self._hurried_at <= last_step_at and now - last_step_at > _OVERDUE * self._usual_step:
            self._hurried_at, self._wait, self._may_survey = now, _FIRST_WAIT, True
            self._search_at = min(self._search_at, self._searched_at + self._deadline)

    def _flows(self) -> dict[str, Mapping[str, m.Flow]]:
        """By sender: those of the last step, unless it is long past, or else those that are stuck now."""
        stuck = {worker: report.stuck_flows for worker, report in self._membership.live.items() if report.stuck_flows}
        is_overdue = bool(self._stepped_at) and self._hurried_at > self._stepped_at[-1]
        held = {} if is_overdue else {worker: flows for worker, (_, flows) in self._held.items()}
        return {**stuck, **held}

    def judge(self) -> bool:
        """Call this often. Returns whether `thin` has changed."""
        now, tests, before = self._membership.now, self._tests, dict(self.thin)
        for link in [link for link, record in self._records.items() if now - record.seen_at > _FORGET * self._deadline]:
            del self._records[link]
            self.thin.pop(link, None)
        if tests and (tests.collect(self._membership.live) or now - tests.began > _PATIENCE * self._deadline):
            self._tests = None
            self._conclude(tests)
        return self.thin != before

    def _conclude(self, tests: SpeedTests) -> None:
        traffic, self._fast = self._traffic(), tests.fastest()
        for trial in tests.trials:
            link = link_of(trial.suspect)
            if finding := tests.finding(trial, carried=traffic[link].rates):
                self._take(link, *finding)
            elif record := self._records.get(link):
                record.is_in_doubt = False
        if tests.has_survey and self._fast:
            self._search_at = self._surveyed_at = self._membership.now
        elif self._may_survey and (unclear := next(filter(tests.had_a_slow_control, tests.trials), None)):
            peers = sorted(self._one_worker_each().items())
            nearby = [peer for link, peer in peers if peer.site == unclear.suspect.site and link not in self.thin]
            chosen = random.Random(self._seq.number).sample(nearby, min(len(nearby), _SURVEYED))
            self._survey, self._may_survey = Survey(chosen, unclear.expected), False

    def _take(self, link: str, rate: float, shortfall: float) -> None:
        now, was_thin = self._membership.now, link in self.thin
        is_thin = shortfall >= (_STILL_THINNER if was_thin else _THINNER)
        if not (is_thin or link in self._records):
            return
        record = self._records.setdefault(link, _Record(rate, now))
        record.tested_at = record.seen_at = now
        record.rate = rate if is_thin else record.rate
        is_confirmed = record.is_in_doubt and is_thin != was_thin
        record.is_in_doubt = is_thin != was_thin and not is_confirmed
        if is_confirmed and is_thin:
            self.thin[link] = m.ThinLink(link, rate, 1 / shortfall)
            self._search_at, self._wait = now, _FIRST_WAIT  # There may be more of them.
        elif is_confirmed:
            del self.thin[link]
            record.wait = min(2 * record.wait, _LONGEST_RETEST)
        elif is_thin and was_thin and not 1 / _STILL_THINNER < rate / self.thin[link].rate < _STILL_THINNER:
            self.thin[link] = m.ThinLink(link, rate, self.thin[link].speed)

    def _due(self) -> list[str]:
        """The links that are in doubt, and the thin ones whose turn it is."""
        live, due = self._membership.live, [link for link, record in self._records.items() if record.is_in_doubt]
        for link in sorted(self.thin.keys() - due):
            record = self._records[link]
            waited = (self._membership.now - record.tested_at) / self._deadline
            is_in_use = (link_of(live[worker].peer) == link for worker in self._placed if worker in live)
            if waited > _LONGEST_RETEST or (waited > record.wait and not any(is_in_use)):
                due.append(link)
        return due

    def _one_worker_each(self) -> dict[str, m.Peer]:
        """By link."""
        membership = self._membership
        sound = sorted(membership.live.keys() - membership.suspected - membership.leaving, reverse=True)
        return {link_of(peer): peer for peer in (membership.live[worker].peer for worker in sound)}

    def _traffic(self) -> dict[str, _Traffic]:
        """By link. A flow between sites is left to site_links.py, and one of a thin link says nothing of its peer."""
        live, traffic = self._membership.live, defaultdict[str, _Traffic](_Traffic)
        for worker, flows in self._flows().items():
            for peer, flow in flows.items():
                if worker not in live or peer not in live or live[worker].peer.site != live[peer].peer.site:
                    continue
                sender, receiver = link_of(live[worker].peer), link_of(live[peer].peer)
                if sender != receiver and receiver not in self.thin:
                    traffic[sender].sent.append(flow)
                if sender != receiver and sender not in self.thin:
                    traffic[receiver].received.append(flow)
        return traffic

    def _suspects(self, traffic: Mapping[str, _Traffic], peers: Mapping[str, m.Peer]) -> list[str]:
        """The links whose flows stand out, or else one of the worst. After a survey, all that it has not cleared."""
        live = self._membership.live
        in_use = {link_of(live[worker].peer) for worker in self._placed if worker in live} if self._placed else peers
        judged = sorted(({*in_use, *traffic} & peers.keys()) - self.thin.keys())
        seconds = {link: traffic[link].seconds if link in traffic else 0.0 for link in judged}
        follows_survey = self._membership.now - self._surveyed_at < self._deadline
        held = [link for link in seconds if seconds[link] and not (follows_survey and peers[link].id in self._fast)]
        most = max(_FEWEST_SUSPECTS, int(_SUSPECTS_SHARE * len(seconds)))
        worst = sorted(held, key=lambda link: -seconds[link])[:most]
        if follows_survey or not worst:
            return worst
        limit = _STANDS_OUT * sorted(seconds.values())[len(seconds) // 4]
        return [link for link in worst if seconds[link] >= limit] or [worst[self._seq.number % len(worst)]]

    def _trials(
        self, expected: Mapping[str, float], peers: Mapping[str, m.Peer], traffic: Mapping[str, _Traffic]
    ) -> Iterator[Trial]:
        """Partners are the likeliest to be well. After a search that found nothing, chance decides among them."""
        draw, is_retry = random.Random(self._seq.number), self._wait > 2 * _FIRST_WAIT and self._seq.number % 2

        def distrust(link: str) -> tuple[bool, bool, float]:
            held = traffic[link].seconds if link in traffic else 0.0
            return link in self.thin, peers[link].id not in self._fast, draw.random() if is_retry else held

        by_site: dict[str, list[str]] = defaultdict(list)
        for link in sorted(sorted(peers), key=distrust):
            by_site[peers[link].site].append(link)
        for number, (link, rate) in enumerate(expected.items()):
            others = [other for other in by_site[peers[link].site] if other != link]
            if len(others) < 2:
                continue
            # The most trusted take turns, and a link's second test has the other of its two hosts as the partner.
            fast = sum(peers[other].id in self._fast and other not in self.thin for other in others)
            trusted, first = max(fast or len(others) // 2, 2), 2 * number
            partner, third = (others[(first + turn) % trusted] for turn in (0, 1))
            if link in self._records and self._records[link].is_in_doubt:
                partner, third = third, partner
            yield Trial(peers[link], peers[partner], peers[third], rate)


def link_of(peer: m.Peer) -> str:
    """Equal for workers that share a link. Containers on one machine may each have their own."""
    return f"{machine(peer)} {peer.address.rpartition(':')[0]}"


def _rate(flows: Sequence[m.Flow]) -> float:
    return sum(flow.sent for flow in flows) / max(flow.seconds for flow in flows) if flows else 0.0
