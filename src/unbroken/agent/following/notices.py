"""Tells hosts that have lost most others whether those are gone, or only on the other side of a cut. It does no I/O.

Each side that has no sound coordinator posts *notices* in etcd, which say which workers it misses. A sound coordinator
shows itself there too, since it clears the doubts on its claim. So a worker that neither speaks for is dead, stalled or
cut off from etcd as well. The next coordinator would evict it too, but only after an election and a time of trial.
"""

import math
from collections.abc import Iterable

from unbroken.coordinator.election import Leadership, Notice
from unbroken.coordinator.sightings import Attention

# Durations, as multiples of --deadline.
_INTERVAL = 0.1
_READING_LASTS = 0.2
_VACANCY_LASTS = 0.3
_SIGN_LASTS = 0.6
"""A sign of life protects a worker for so long. It is dated when it is read, which may be two intervals late."""

_MAX_NOTICES = 30
"""In a row. A host can lack a coordinator for days, and etcd keeps every revision."""


class NoticeBoard:
    """One host's view of etcd. Times are by that host's monotonic clock."""

    def __init__(self, deadline: float) -> None:
        self._deadline, self._attention = deadline, Attention(deadline)
        self._notices: dict[str, tuple[Notice, float]] = {}
        """Each other host's last notice, and when it was first read."""
        self._now, self._readings = 0.0, 0
        self._unneeded_at = self._posted_at = self._read_at = self._vacant_at = self._cleared_at = -math.inf
        self._leadership = Leadership(None, 0)

    def tick(self, now: float, is_needed: bool) -> None:
        self._now = now
        if not is_needed:
            self._unneeded_at, self._readings = now, 0
            self._notices.clear()
        if self._is_recent(max(self._unneeded_at, self._read_at), _READING_LASTS):
            self._attention.note_presence(now)  # Otherwise etcd is away, and the others will need time to post.

    def take_turn(self) -> bool:
        """Whether to post a notice now."""
        if self._readings >= _MAX_NOTICES or self._is_recent(self._posted_at, _INTERVAL):
            return False
        self._posted_at = self._now
        return True

    def read(self, own: Notice, others: Iterable[Notice]) -> None:
        """Takes the notices that etcd had when this host posted its `own`."""
        self._read_at, self._readings = own.time, self._readings + 1
        for notice in others:
            if notice.host not in self._notices or notice != self._notices[notice.host][0]:
                self._notices[notice.host] = notice, self._now

    def read_claim(self, leadership: Leadership, is_vacant: bool) -> None:
        """For a host that hears no coordinator. `is_vacant` says that the claim is missing, or its holder is lost."""
        before, claim = self._leadership.claim, leadership.claim
        has_changed = leadership.revision != self._leadership.revision
        if has_changed and before and claim and before.doubted and before.generation == claim.generation:
            self._cleared_at = self._now
        self._leadership, self._vacant_at = leadership, self._now if is_vacant else self._vacant_at

    def shows_vacancy(self) -> bool:
        return self._is_recent(self._vacant_at, _VACANCY_LASTS)

    def shows_loss(self, worker: str) -> bool:
        """Whether all who reach etcd miss this worker."""
        if not (self._is_recent(self._read_at, _READING_LASTS) and self._attention.may_judge(self._now)):
            return False
        notices = self._notices.values()
        signs = [read_at - notice.silences.get(worker, 0.0) for notice, read_at in notices]
        return not self._is_recent(max([self._cleared_at, *signs]), _SIGN_LASTS)

    def _is_recent(self, time: float, deadlines: float) -> bool:
        return self._now - time < deadlines * self._deadline
