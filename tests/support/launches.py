"""Hosts that enter a launch in the test's own process. They use a real store, etcd and sockets, but train nothing."""

import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace
from typing import Any, Self

import zmq
from msgspec.structs import replace

from tests.support.harness import PATIENCE
from unbroken.agent.host import Host
from unbroken.agent.joining.last_entry import LastEntry, Memory
from unbroken.agent.joining.launch_search import Glimpse
from unbroken.agent.joining.launching import Entrance, Membership
from unbroken.agent.joining.resuming import Announcer
from unbroken.checkpoint import ledger
from unbroken.checkpoint.one_reading import OneReadingStore
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.run import RunRecord, RunState, Status, write_status
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.cli import flags
from unbroken.cli.main import command_line
from unbroken.comm import messages as m
from unbroken.comm.etcd import Etcd
from unbroken.comm.sockets import Codec, Keys, Network, drain, encode
from unbroken.comm.system import Inbox
from unbroken.coordinator.crowd import Crowd
from unbroken.coordinator.election import Claim, Election
from unbroken.coordinator.proofs import ProofReader
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.preflight.texts.changes import JobTexts

TOKEN, RUN, STEPS = "the secret of a test", "run", 9
_registered = SimpleNamespace(job=None)
"""Every host has the job of the run that was registered last."""


def host_of(directory: Path, etcd: str, *words: object, token: str = TOKEN) -> Host:
    """Its `feed.warnings` collects the warnings."""
    line = ["join", "job.py", "--dir", directory, "--etcd", etcd, "--advertise", "127.0.0.1", "--bind", "127.0.0.1"]
    settings = flags.host_settings(command_line().parse_args([str(word) for word in (*line, *words)]), 1)
    feed: Any = SimpleNamespace(warnings=(warnings := []), warn=warnings.append, put=lambda _: None)
    store, client = OneReadingStore(open_store(str(directory))), Etcd(etcd, PATIENCE)
    return Host(settings, token, store, client, Crowd(client, token, str(directory)), None, None, feed, ExitStack())


def memory_of(host: Host) -> Memory:
    return Memory(host.etcd, host.token, host.settings.directory, host.settings.forget_run)


def enter(host: Host, steps: int = STEPS, rate: int = 1, metrics: str = "") -> Membership:
    preflight: Any = SimpleNamespace(profile=SimpleNamespace(steps=steps), job=_registered.job, file=None)
    preflight.rates, preflight.texts = RateHashes(constant=rate), JobTexts()
    preflight.texts = SimpleNamespace(metrics=metrics, future=None) if metrics else preflight.texts
    announcer = Announcer(host, steps, None, None)
    entered = Entrance(host, memory_of(host), RUN, preflight, announcer, Glimpse(), time.time()).enter()
    assert isinstance(entered, Membership)
    return entered


def register(store: Store, record: RunRecord, run: str = RUN) -> Store:
    """Makes the store that of a run with this id."""
    _registered.job = record.job
    store.put("run.json", checked_json.encode(replace(record, id=run)))
    return store


class StandInCoordinator:
    """What a starting host sees of a coordinator: its claim, its status, its port, and the answers to proofs."""

    def __init__(self, host: Host, membership: Membership, state: RunState = "training") -> None:
        self.store, self.answers, self.writes = host.store, True, True
        """Clear the last two to freeze it."""
        self.lend: Callable[[m.StoreRequest], m.StoreReply] | None = None
        self._host, self._launch, self._state = host, membership.credentials.launch, state
        keys = Keys(host.token, RUN, self._launch)
        self._network, self._election = Network(keys, host.settings), Election(host.etcd, RUN, keys)
        self._router, self.address = self._network.listen(zmq.ROUTER)
        self._ended, self._thread = threading.Event(), threading.Thread(target=self._run, daemon=True)
        self.addresses: tuple[str, ...] = ()
        self.step = 0

    def __enter__(self) -> Self:
        self.write_status()
        self.claim()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._thread.join()
        self._network.close()

    def claim(self, weak: bool = False) -> None:
        self._lease = self._host.etcd.grant(600)
        claim = Claim(1, self.address, m.Rank(trains=not weak))
        assert self._election.take(claim, self._election.look().revision, self._lease)

    def lose_claim(self) -> None:
        self._host.etcd.revoke(self._lease)

    def keep_memory(self) -> None:
        memory_of(self._host).keep(LastEntry.of(RUN, ledger.read(self.store)), is_current=True)

    def write_status(self, state: RunState | None = None) -> None:
        where = "there", self.address, self._host.settings.etcd
        status = Status(time.time(), state or self._state, "", self.step, STEPS, None, 0, None, {}, {}, *where)
        write_status(self.store, replace(status, launch=self._launch, addresses=self.addresses))

    def _run(self) -> None:
        inbox, codec, poller = Inbox(), Codec[m.ProofRequest](m.ProofRequest), zmq.Poller()
        store: Any = SimpleNamespace(get=lambda *request: self.store.get(*request))
        reader = ProofReader(
            store,
            inbox.post,
            lambda: ["lender"] if self.lend else [],
            lambda _, request: reader.take_reply(self.lend(request)),
        )
        for source in (self._router, inbox.bell):
            poller.register(source, zmq.POLLIN)
        due = 0.0
        while not self._ended.is_set():
            if inbox.bell in dict(poller.poll(50)):
                inbox.run()
            for route, data in drain(self._router):
                if self.answers and (request := codec.decode(data)):
                    reader.take_request(
                        request, lambda proof, to=route: self._router.send_multipart([to, encode(proof)])
                    )
            if self.writes and time.monotonic() > due:
                due = time.monotonic() + 0.2
                with suppress(StoreError):
                    self.write_status()
