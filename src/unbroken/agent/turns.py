"""The stage of an agent's start that keeps a crowd of hosts from flooding etcd and the store.

Beginning or resuming a run takes hundreds of requests, and joining a live one takes a few dozen. So a few hosts go
first, and the others follow once the run has a coordinator, at a pace at which etcd and the store still answer quickly.
"""

import random
import time
from contextlib import suppress

from unbroken.agent.host import Host
from unbroken.checkpoint.records.run import stored_run
from unbroken.comm.etcd import EtcdAway
from unbroken.coordinator.election import has_claim
from unbroken.coordinator.rendezvous import FEW_HOSTS
from unbroken.errors import UnbrokenError

_FIRST_HOSTS, _DOUBLING_SECONDS = 6, 8.0
"""About so many hosts go first. They may die or be refused, so their number keeps doubling."""
_LOOKS_PER_SECOND = 200  # By the whole crowd.
_QUICK_SECONDS = 0.4


def await_turn(host: Host) -> None:
    """A host without workers never waits, since it makes the best coordinator."""
    if host.is_local or not host.settings.workers or (hosts := host.crowd.size() or 0) <= FEW_HOSTS:
        return
    began, place = time.monotonic(), host.place * hosts
    host.look_seconds = hosts / _LOOKS_PER_SECOND
    while place > _FIRST_HOSTS * 2 ** ((time.monotonic() - began) / _DOUBLING_SECONDS) and not _may_follow(host):
        time.sleep(host.look_seconds * random.uniform(0.5, 1.5))


def _may_follow(host: Host) -> bool:
    began = time.monotonic()
    with suppress(EtcdAway, UnbrokenError):
        run = stored_run(host.store)
        return run is not None and has_claim(host.etcd, run) and time.monotonic() - began < _QUICK_SECONDS
    return False
