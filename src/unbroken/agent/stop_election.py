"""Finds a coordinator for a stop while the last one is gone and etcd is away, so that the stop can still save.

The store takes etcd's place. A host that is told to stop stands there, and every host that is lost follows the winner,
which writes one checkpoint and trains no further. A host that has missed an election learns of it from the status.
"""

import time
from contextlib import suppress
from typing import NoReturn

from unbroken.agent.coordinator_client import CoordinatorClient
from unbroken.checkpoint.records.run import Status, read_status
from unbroken.checkpoint.store import Store
from unbroken.comm.knocking import Knock, knock
from unbroken.comm.settings import Settings
from unbroken.coordinator.election import Claim, last_stop_claim
from unbroken.errors import UnbrokenError

_POLLS = 10  # Per deadline.
_PATIENCE = 0.25  # The fraction of --stop-timeout for which a silent coordinator may yet come back.


class StopElection:
    def __init__(self, store: Store, client: CoordinatorClient, settings: Settings, launch: str) -> None:
        self.stands = False
        """Set while this host is stopping with steps that no checkpoint has."""
        self._store, self._client, self._settings, self._launch = store, client, settings, launch
        self._status: Status | None = None
        self._status_due = 0.0
        self._patience = min(settings.deadline, _PATIENCE * settings.stop_timeout)
        self._interval = min(settings.deadline / _POLLS, self._patience / 2, 1.0)

    def run(self) -> NoReturn:
        """Needs a thread of its own, since the store may hang."""
        while True:
            time.sleep(self._interval)
            if self._client.lacks_etcd and (route := self._client.connections.route):
                with suppress(UnbrokenError):
                    self._look(route.generation)

    def _look(self, followed: int) -> None:
        client = self._client
        if client.silence < self._patience and knock(client.connections.coordinator) is not Knock.REFUSED:
            return
        missed = self._missed(followed)
        claim = last_stop_claim(self._store, missed.generation if missed else followed)
        if claim and _accepts_connections(claim.address):
            client.follow_for_a_stop(claim)
        elif missed and missed.address != client.connections.coordinator and _accepts_connections(missed.address):
            client.follow_for_a_stop(missed)
        elif self.stands:
            client.stand_for_a_stop(last.generation if (last := claim or missed) else followed)

    def _missed(self, followed: int) -> Claim | None:
        """A later coordinator of this host's launch. A large run's status is long, so it is seldom read."""
        if self.stands or time.monotonic() > self._status_due:
            self._status = read_status(self._store)
            self._status_due = time.monotonic() + self._settings.deadline
        if (status := self._status) and status.generation > followed and status.launch == self._launch:
            return Claim(status.generation, status.coordinator)
        return None


def _accepts_connections(address: str) -> bool:
    return knock(address, seconds=1.0) is Knock.ACCEPTED
