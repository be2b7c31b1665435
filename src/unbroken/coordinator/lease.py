"""A coordinator's side of the election: wins the leadership, renews its etcd lease, and watches for rivals."""

import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from unbroken.comm.etcd import EtcdAway
from unbroken.comm.messages import Rank, RouteTable, term_of
from unbroken.comm.system import REAL_SYSTEM
from unbroken.comm.timings import doubt_seconds, timeout_scale
from unbroken.coordinator.election import Claim, Election, Leadership, lease_seconds

_WRITE_TRIALS_PER_DEADLINE = 5
_HOSTS_ROUNDED_TO = 50
_CANDIDATE_SECONDS, _MAX_YIELDING_DEADLINES = 0.5, 2


class Lease:
    def __init__(self, election: Election, claim: Claim, deadline: float) -> None:
        # The server sets these four, and each renewal publishes them. `Claim` describes them.
        self.rank, self.hosts, self.predecessor, self.routes = Rank(), 0, 0, RouteTable()
        self.replaceable = True
        """Whether etcd takes reads and writes. If not, stepping down would leave the run with no coordinator."""
        self._refuses_writes = False
        self.lapsed = False
        """The claim has been missing from etcd, so a rival may have come and gone. The server clears this."""
        self.confirmed, self.confirmations = True, 1
        """Whether the last renewal left the claim in etcd and undoubted, and how many renewals have done so."""
        self.doubts = 0
        """How many renewals have found the claim doubted."""
        self.revision = 0
        """Of the entry in etcd, when that was last seen to be this claim. 0 if it was another."""
        self._election, self._claim, self._deadline = election, claim, deadline
        self._seconds = self._granted = lease_seconds(deadline)
        self._lease = 0
        self._unconfirmed_seconds = 0.0
        self._patience = 2 * doubt_seconds(deadline) + _CANDIDATE_SECONDS
        """A doubt that has led to no election in so many seconds is cleared, since its hosts may have died.

        Live ones repeat it, and get twice as long.
        """

    @property
    def renewal_seconds(self) -> float:
        return doubt_seconds(self._deadline) / 3

    def win(self, revision: int) -> bool:
        self.rank, self.hosts, self.routes = self._claim.rank, self._claim.hosts, self._claim.routes
        try:
            self._lease = self._election.etcd.grant(self._seconds)
            return self._election.take(self._claim, revision, self._lease)
        except EtcdAway:
            return False

    def keep(self, lost: Callable[[int], None]) -> None:
        """Renews the claim in a thread, and calls `lost` with a rival's term. An unreachable etcd ends nothing."""

        def watch() -> None:
            while not (rival := self.rival()):
                time.sleep(self.renewal_seconds)
            lost(rival)

        REAL_SYSTEM.start("lease", watch)
        REAL_SYSTEM.start("etcd-writes", self._watch_writes)

    def _watch_writes(self) -> None:
        """A full etcd still renews a lease, and a claim seldom changes, so only a trial shows that writes fail."""
        while True:
            time.sleep(self.renewal_seconds if self._refuses_writes else self._deadline / _WRITE_TRIALS_PER_DEADLINE)
            try:
                self._election.check_writable()
                self._refuses_writes = False
            except EtcdAway:
                self._refuses_writes = True

    def rival(self) -> int:
        """Renews the claim. Returns the term of a later claim if there is one, and otherwise 0."""
        self._unconfirmed_seconds = 0.0 if self.confirmed else self._unconfirmed_seconds + self.renewal_seconds
        try:
            leadership = self._election.look()
        except EtcdAway:
            self.replaceable = self.confirmed = False
            return 0
        self.replaceable = not self._refuses_writes
        if leadership.claim and leadership.claim.generation > self._claim.generation:
            return term_of(leadership.claim.generation)
        try:
            confirmed = self._renew_claim(leadership)
        except EtcdAway:
            confirmed = False
        self.confirmed, self.confirmations = confirmed, self.confirmations + confirmed
        return 0

    def _renew_claim(self, leadership: Leadership) -> bool:
        """Writes the claim again if it has lapsed, changed or been doubted. Returns the new value of `confirmed`."""
        stored = leadership.claim
        lapsed = stored is None or stored.generation != self._claim.generation
        self.lapsed |= lapsed
        self.revision = 0 if lapsed else leadership.revision
        self.doubts += bool(stored and stored.doubted)
        current = self._current_claim()
        if self._renew_lease():
            yields = stored and not lapsed and stored.doubted and stored.doubters > max(stored.rank, current.rank)
            if yields and self._unconfirmed_seconds < self._patience * timeout_scale(self.hosts):
                return False
            if yields:
                self._patience = min(2 * self._patience, _MAX_YIELDING_DEADLINES * self._deadline)
            if stored == current:
                return True
        # A write also fails if a host has just renewed its doubt. The next renewal shows if it was a rival.
        return self._election.take(current, leadership.revision, self._lease) or self.confirmed

    def _current_claim(self) -> Claim:
        hosts = self.hosts - self.hosts % _HOSTS_ROUNDED_TO
        predecessor = max(self._claim.predecessor, self.predecessor)
        return replace(self._claim, rank=self.rank, hosts=hosts, predecessor=predecessor, routes=self.routes)

    def _renew_lease(self) -> bool:
        """False if it had to take a new lease instead, with which the claim must then be written."""
        # A large run that starts can keep etcd busy for seconds, and any host would replace an expired claim.
        seconds = self._seconds * (2 if timeout_scale(self.hosts) > 1 else 1)
        if seconds == self._granted and self._election.etcd.renew(self._lease):
            return True
        self._lease, self._granted = self._election.etcd.grant(seconds), seconds
        return False

    def rival_after_pause(self, seconds: float) -> int:
        """Like `rival`, if the process has just not run for long enough to be replaced."""
        return self.rival() if seconds > self._deadline / 2 else 0

    def possible_rival(self) -> int:
        """Like `rival`, but returns this coordinator's term if its claim has lapsed: anyone may have led meanwhile."""
        return self.rival() or (term_of(self._claim.generation) if self.lapsed else 0)

    def rival_for_closed(self, unsure: bool, out_of_touch: bool) -> int:
        """The term of a rival to which disconnected workers may have gone, or 0. A plain crash waits for no etcd."""
        if unsure:
            return self.possible_rival()
        return self.rival() if out_of_touch else 0

    def give_up(self) -> None:
        with suppress(EtcdAway):
            self._election.etcd.revoke(self._lease)
