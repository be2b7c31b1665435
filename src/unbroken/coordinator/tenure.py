"""Wins the coordinator's office, and keeps it."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from unbroken.coordinator.election import Claim, Election, lease_seconds
from unbroken.wire.etcd import EtcdAway
from unbroken.wire.messages import term_of
from unbroken.wire.timings import doubt_seconds, slack


class Tenure:
    def __init__(self, election: Election, claim: Claim, deadline: float) -> None:
        self.weak = False
        self.yielding = False
        """We are losing touch with most workers. A host that doubts us is then probably right, and is left to win."""
        self.replaceable = True
        """Whether etcd answered at our last look. If not, to step down would leave the run with no coordinator."""
        self.hosts = 0
        self.lapsed = False
        """The office has been out of our hands, so a rival may have come and gone. The shell clears this."""
        self.contested = False
        """The office has been found empty. If that is because etcd was emptied, another may have won it too."""
        self._election, self._claim = election, claim
        self._seconds = lease_seconds(deadline)
        self.pause = doubt_seconds(deadline) / 3
        self._lease = 0
        self._granted = self._seconds

    def win(self, revision: int) -> bool:
        self.contested = revision == 0
        try:
            self._lease = self._election.etcd.grant(self._seconds)
            return self._election.take(self._claim, revision, self._lease)
        except EtcdAway:
            return False

    def keep(self, lost: Callable[[int], None]) -> None:
        """In the background. While etcd is away we carry on; only a rival's claim ends our tenure."""

        def watch() -> None:
            while not (rival := self.rival()):
                time.sleep(self.pause)
            lost(rival)

        threading.Thread(target=watch, name="tenure", daemon=True).start()

    def rival(self) -> int:
        """Renews our claim, and returns the term of a later one, or 0."""
        try:
            office = self._election.look()
        except EtcdAway:
            self.replaceable = False
            return 0
        self.replaceable = True
        with suppress(EtcdAway):
            if office.claim and office.claim.generation > self._claim.generation:
                return term_of(office.claim.generation)
            lapsed = office.claim is None or office.claim.generation != self._claim.generation
            self.lapsed |= lapsed
            self.contested |= self.lapsed
            ours = msgspec.structs.replace(self._claim, weak=self.weak, hosts=self.hosts - self.hosts % 50)
            # A crowd that starts can keep etcd busy for seconds, and any of it would take an office that had lapsed.
            seconds = self._seconds * (2 if slack(self.hosts) > 1 else 1)
            if seconds != self._granted or not self._election.etcd.renew(self._lease):
                self._lease, self._granted = self._election.etcd.grant(seconds), seconds
            elif office.claim == ours or (self.yielding and office.claim and office.claim.doubted and not lapsed):
                return 0
            self._election.take(ours, office.revision, self._lease)
        return 0

    def doubt(self) -> int:
        """Like `rival`, but our own term if the office has lapsed, since nobody can say who had it meanwhile."""
        return self.rival() or (term_of(self._claim.generation) if self.lapsed else 0)

    def explains(self, unsure: bool, out_of_touch: bool) -> int:
        """The term of a rival to whom workers that hang up may have gone, or 0. A plain crash waits for no etcd."""
        return self.doubt() if unsure else self.rival() if out_of_touch else 0

    def give_up(self) -> None:
        with suppress(EtcdAway):
            self._election.etcd.revoke(self._lease)
