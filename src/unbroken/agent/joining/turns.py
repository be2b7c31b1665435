"""The stage of an agent's start that keeps a crowd of hosts from flooding etcd and the store.

Beginning or resuming a run takes hundreds of requests, and joining a live one takes a few dozen. So the first few
hosts that have checked the job go ahead. The others follow in their order once the run has a coordinator, at a pace at
which etcd and the store still answer quickly. The fastest hosts thus coordinate, relay, and share their verdict.
"""

import random
import threading
import time
from contextlib import suppress

from unbroken.agent.checking.verdict_file import VerdictFile
from unbroken.agent.host import Host
from unbroken.checkpoint.records.run import stored_run
from unbroken.checkpoint.records.verdicts import read_verdicts
from unbroken.comm.etcd import EtcdAway
from unbroken.coordinator.election import has_claim
from unbroken.coordinator.rendezvous import FEW_HOSTS
from unbroken.errors import UnbrokenError

_FIRST_HOSTS, _DOUBLING_SECONDS = 6, 8.0
"""About so many hosts go first. They may die or be refused, so their number keeps doubling."""
_LOOKS_PER_SECOND, _LOOKS_FOR_VERDICTS = 200, 400  # By the whole crowd. The second kind takes one request.
_QUICK_SECONDS = 0.4
_FIRST_LOOK_SECONDS = 2.5  # About when PyTorch has been imported.


def await_turn(host: Host) -> None:
    """A host without workers never waits, since it makes the best coordinator."""
    if host.is_local or not host.settings.workers or (hosts := host.crowd.size() or 0) <= FEW_HOSTS:
        return
    if (ahead := host.crowd.queue_up()) is not None:
        host.place = (min(ahead, hosts - 1) + host.place) / hosts
    began, place = time.monotonic(), host.place * hosts
    # The first hosts become relays, for which all others wait. So they look more often.
    host.look_seconds = hosts / _LOOKS_PER_SECOND * min(0.1 + 4 * host.place, 1)
    seconds = host.look_seconds * random.random()
    while place > _FIRST_HOSTS * 2 ** ((time.monotonic() - began) / _DOUBLING_SECONDS) and not _may_follow(host):
        time.sleep(seconds)
        seconds = host.look_seconds


def look_for_verdicts(host: Host, file: VerdictFile, is_over: threading.Event) -> None:
    """During the preflight, offers it what the hosts that started beside this one have shared. It needs a thread."""
    began, seconds, hosts = time.monotonic(), _FIRST_LOOK_SECONDS, 0
    while not is_over.wait(seconds * random.uniform(0.5, 1.5)) and file.wants_more:
        with suppress(UnbrokenError):  # The stages after the preflight report it.
            file.add(read_verdicts(host.feed.store))
        hosts = hosts or host.crowd.size() or 1
        seconds = max(hosts / _LOOKS_FOR_VERDICTS, (time.monotonic() - began) / 20, _QUICK_SECONDS)


def _may_follow(host: Host) -> bool:
    began = time.monotonic()
    with suppress(EtcdAway, UnbrokenError):
        run = stored_run(host.store)
        return run is not None and has_claim(host.etcd, run) and time.monotonic() - began < _QUICK_SECONDS
    return False
