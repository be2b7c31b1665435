"""Watches the ledger for the end of this host's launch, and keeps the memory of its last entry up to date.

The ledger itself stops a superseded launch from saving. This ends its hosts too. Only the coordinator's host looks all
the time. The others look after a checkpoint, and when they have lost their coordinator, as they do once its host ends.
A host that has lost its coordinator also keeps the beacon going.
"""

import math
import random
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from unbroken.agent.following.coordinator_client import CoordinatorClient
from unbroken.agent.following.event_feed import FinishWatcher
from unbroken.agent.host import Host
from unbroken.agent.joining.last_entry import LastEntry, Memory
from unbroken.agent.joining.launching import Membership
from unbroken.agent.joining.mounts import mount_of
from unbroken.checkpoint.ledger.changes import Save
from unbroken.checkpoint.records.run import read_status
from unbroken.comm.etcd import EtcdAway
from unbroken.comm.knocking import Knock, knock
from unbroken.comm.optional_work import begin, in_background
from unbroken.comm.timings import timeout_scale
from unbroken.coordinator.election import Claim
from unbroken.errors import MustStartAgain, Refused, UnbrokenError

_LOOKS, _LONGEST_PAUSE = 5, 1.0  # Per deadline, and in seconds.
_LEAVE_SECONDS = 1.0
_HOSTS_AT_ONCE = 32  # All hosts hear of a checkpoint together. About so many of them look after each pause.


class LaunchWatch:
    def __init__(
        self, host: Host, memory: Memory, membership: Membership, client: CoordinatorClient, finish: FinishWatcher
    ) -> None:
        self.error: MustStartAgain | Refused | None = None
        """Why this host must leave the run at once, with no hand-over."""
        self.has_news = True
        """Set this when the ledger is known to have a new entry."""
        self._host, self._memory, self._client, self._finish = host, memory, client, finish
        self._run, self._mount = membership.credentials.run, mount_of(host.settings.directory)
        self._ledger, self._launch = membership.ledger, membership.credentials.launch
        self._beacon, self._earlier_stop = membership.beacon, membership.state.stop
        self._last = LastEntry.of(self._run, membership.state)
        self._noted: LastEntry | None = None
        self._noting, self._has_left = threading.Lock(), False
        self._ran_at, self._was_away = time.monotonic(), False

    @property
    def was_away(self) -> bool:
        """Whether this host has been frozen, or has lacked the store, since it last saw that its launch stands."""
        return self._was_away or time.monotonic() - self._ran_at > self._host.settings.deadline + _LONGEST_PAUSE

    @property
    def is_stopped(self) -> bool:
        """Whether `unbroken stop` has stopped the run since this host entered. It may have been resumed since."""
        state = self._ledger.last_read
        return state is not None and state.stop != self._earlier_stop

    @property
    def is_closed(self) -> bool:
        """Whether that stop has left this host nothing to save."""
        state = self._ledger.last_read
        return state is not None and state.has_closed(self._launch)

    @property
    def is_starting(self) -> bool:
        return self._host.crowd.is_counted

    def run(self) -> NoReturn:
        """Needs a thread of its own, since the store may hang."""
        deadline, looked_at = self._host.settings.deadline, -math.inf
        if self._host.look_seconds:  # It has just read the ledger, and the rest of its crowd waits for the store.
            looked_at = time.monotonic()
            self._note()
        while True:
            self._was_away, self._ran_at = self.was_away, time.monotonic()
            if self._client.connections.route:
                self._host.crowd.leave()  # The coordinator now knows of this host's workers.
            takes_news = self.has_news and random.random() * self._client.hosts < _HOSTS_AT_ONCE
            is_due = (takes_news or self._client.is_lost) and time.monotonic() - looked_at > deadline
            if (is_due or self._client.connections.coordinating) and not self.error:
                self.has_news, looked_at = False, time.monotonic()
                self.look()
                self._follow_a_missed_election()
            pause = min(deadline / _LOOKS, _LONGEST_PAUSE) * random.uniform(0.5, 1)
            if self._client.is_lost and self._client.silence > pause:
                self._client.note_store(works=self._beacon.signal())
                pause *= timeout_scale(self._client.hosts)
            elif self._client.connections.coordinating:
                self._beacon.answer()
            time.sleep(pause)

    def look(self) -> None:
        try:
            is_current = self._read_the_ledger()
            if self._client.connections.coordinating:
                with suppress(EtcdAway):
                    self._memory.keep(self._last, is_current)
        except (MustStartAgain, Refused) as error:
            self._finish.check_store()  # A host that comes after the end makes a launch too, only to report that.
            self.error = error
        self._note()

    def leave(self) -> None:
        """Remembers the last checkpoint, however soon after it the host ends."""
        self._has_left = True
        with suppress(OSError):
            begin("leave", lambda _: self._note() if self.error else self.look()).outcome(_LEAVE_SECONDS)

    @property
    def saved_step(self) -> int:
        """Of the newest checkpoint at the last look."""
        return state.newest_step if (state := self._ledger.last_read) else 0

    def newest_save(self, wait_until: Callable[[Callable[[], bool]], object]) -> Save | None:
        """For a host that stops without a coordinator. None also if the store fails, or `wait_until` gives up on it."""
        found, has_answered = list[Save](), threading.Event()

        def read() -> None:
            with suppress(UnbrokenError):
                found.extend(self._ledger.append().checkpoints)  # Only a durable entry may be reported.
            has_answered.set()

        in_background("newest-save", read, or_here=True)
        if not has_answered.wait(_LEAVE_SECONDS):
            wait_until(has_answered.is_set)
        return found[-1] if found else None

    def _follow_a_missed_election(self) -> None:
        """Without etcd, only the status can tell a host that was away where the next coordinator is."""
        connections, status = self._client.connections, None
        if not (self._client.lacks_etcd and (route := connections.route)):
            return
        with suppress(UnbrokenError):
            status = read_status(self._host.store)
        is_later = status and status.generation > route.generation and status.launch == self._launch
        if status and is_later and knock(status.coordinator, seconds=1.0) is Knock.ACCEPTED:
            self._client.follow_without_etcd(Claim(status.generation, status.coordinator))

    def _read_the_ledger(self) -> bool:
        """False if the store is away or damaged, which the coordinator reports."""
        try:
            self._last = LastEntry.of(self._run, self._ledger.read())
        except (MustStartAgain, Refused):
            raise
        except UnbrokenError:
            self.has_news = self._was_away = True
            return False
        self._was_away = False
        return True

    def _note(self) -> None:
        with self._noting:
            if not self._host.is_local and (self._last != self._noted or self._has_left):
                self._memory.note(last := self._last, self._mount, self._has_left and not self.error)
                self._noted = last
