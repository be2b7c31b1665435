"""Relays combine what a crowd says, and no fault of theirs costs another host its place."""

import json
import signal
import socket
import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path
from time import time

import msgspec
import psutil
import zmq

from tests.clusters import Cluster, cluster
from tests.harness import Command, unbroken
from tests.loopback import KEYS, network_of
from tests.servers import eventually
from tests.trial import boss, evicted_in_time, evictions, settled
from unbroken.coordinator.relays import Relays
from unbroken.host.relay import Relay
from unbroken.host.ways import Ways
from unbroken.wire import messages as m
from unbroken.wire.bundles import Bundler, Packer
from unbroken.wire.lines import Lines
from unbroken.wire.sockets import Codec, Socket, drain, encode
from unbroken.worker.member import Member

_HOSTS = 7
_TURN = m.Turn(1, 2)
_REPORT = msgspec.structs.replace(Member(m.Peer("w", "host", 1, "", 1)).report(), turn=_TURN)


def _awaiting(*routes: bytes) -> Bundler:
    bundler = Bundler()
    bundler.note(m.Parcel((m.Letter(b"", _TURN, routes),), hold=0.25, sent=1), now=1)
    for route in routes:
        bundler.take(route, _REPORT, b"first", 1)
    assert bundler.bundle(1)
    return bundler


def test_votes_go_up_together_and_heartbeats_wait_no_longer_than_the_hold() -> None:
    bundler, vote = _awaiting(b"a", b"b"), msgspec.structs.replace(_REPORT, answer=m.Done())
    bundler.take(b"a", vote, b"a votes", 2.0)
    assert bundler.bundle(2.1) is None
    bundler.take(b"b", vote, b"b votes", 2.1)
    assert bundler.bundle(2.1) == m.Bundle(((b"a", b"a votes"), (b"b", b"b votes")), (), 2.1)
    bundler.take(b"a", m.Beat(1, 2, 0), b"beat", 3.0)
    assert bundler.bundle(3.2) is None and bundler.bundle(3.25)


def test_bad_news_goes_up_at_once() -> None:
    bundler = _awaiting(b"a", b"b")
    bundler.take(b"a", msgspec.structs.replace(_REPORT, stuck="a layer"), b"stuck", 2)
    assert bundler.bundle(2)
    bundler.close(b"b", 3)
    assert bundler.bundle(3) == m.Bundle((), (b"b",), 3)


def test_a_relay_that_wakes_passes_on_farewells_but_no_old_sign_of_life() -> None:
    bundler = _awaiting(b"a")
    bundler.take(b"a", m.Beat(1, 2, 0), b"beat", 2)
    bundler.take(b"a", m.Farewell("w", 1), b"farewell", 2)
    bundler.close(b"a", 2)
    bundler.forget_reports()
    assert bundler.bundle(2) == m.Bundle(((b"a", b"farewell"),), (b"a",), 2)


def test_what_is_for_many_goes_down_once_and_each_gets_its_own_order() -> None:
    packer, wanted = Packer(), {b"a": [b"x", b"y"], b"b": [b"x", b"y"], b"c": [b"y", b"x", b"x"]}
    for route, messages in wanted.items():
        for data in messages:
            packer.add(route, data, None)
    (parcel,) = packer.parcels(0, 0)
    assert {r: [letter.data for letter in parcel.letters if r in letter.routes] for r in wanted} == wanted
    assert len(parcel.letters) == 4


def _crowd(hosts: int, relays: Relays, now: float) -> dict[str, tuple[m.Watch, float]]:
    names = map(str, range(hosts))
    return {n: (m.Watch(n, "", 1, 1, _TURN, relay=f"{n}:1" * (n in relays.appointed)), now) for n in names}


def test_a_thousand_hosts_share_their_relays_evenly_and_a_failover_keeps_them() -> None:
    relays = Relays("old:1", (), 64, 5)
    relays.review(_crowd(128, relays, 0), 0)
    assert not relays.appointed
    for now in (1, 2):
        relays.review(hosts := _crowd(1000, relays, now), now)
    assert len(relays.ways.relays) == 32
    chosen = [Ways(name, 0, 5) for name in hosts]
    for ways in chosen:
        ways.choose(relays.ways, alone=False)
    assert max(Counter(ways.relays[0] for ways in chosen).values()) < 50
    successor, lost = Relays("new:1", relays.ways.relays, 64, 5), relays.appointed.pop()
    del hosts[lost]
    for present in ({}, hosts):
        successor.review(present, 2)
        assert successor.ways.relays == relays.ways.relays
    successor.review({name: (watch, 6) for name, (watch, _) in hosts.items()}, 6)
    assert f"{lost}:1" not in successor.ways.relays and len(successor.appointed) == 32


def test_a_relay_that_is_stopping_stays_until_another_runs() -> None:
    relays = Relays("c:1", (), 64, 5)
    for now in (1, 2):
        relays.review(hosts := _crowd(200, relays, now), now)
    listed, one = relays.ways.relays, min(relays.appointed)
    stopping = {name: (msgspec.structs.replace(watch, relay=None), 2) for name, (watch, _) in hosts.items()}
    for present in (stopping, hosts | {one: stopping[one]}):
        relays.review(present, 2)
        assert relays.ways.relays == listed
    relays.review(_crowd(200, relays, 3) | {one: stopping[one]}, 3)
    assert len(relays.ways.relays) == len(listed) and f"{one}:1" not in relays.ways.relays


def test_a_host_keeps_to_a_relay_while_that_answers() -> None:
    ways = Ways("host", 0, 5)
    ways.choose(m.Directions(1, "c:1", ("a:1", "b:1", "d:1")), alone=False)
    first, second = (m.Way(address, 7) for address in ways.relays)
    for way, silence, taken in (
        (m.Way("c:1", 7), 0, None),
        (m.Way("c:1", 7), 0.1, None),
        (first, 0, first),
        (second, 0.5, first),
    ):
        ways.answered(way, way.address == "c:1", silence)
        assert ways.taken == taken
    ways.answered(second, False, 1.0)
    assert ways.taken == second and ways.is_outdated(m.Way(first.address, 6), False)
    ways.answered(first, False, 0)
    assert ways.taken == second
    ways.answered(first, False, 1.0)
    assert ways.taken == first and not ways.stranded(2) and ways.stranded(3)


def _await_routes(coordinator: Socket, count: int, closed: bool) -> None:
    routes, codec = set(), Codec[m.Bundle](m.Bundle)

    def all_told() -> bool:
        for bundle in (codec.decode(frames[-1]) for frames in drain(coordinator)):
            routes.update(bundle.closed if closed else (route for route, _ in bundle.letters))
        return len(routes) == count

    eventually(all_told, "word of every host")


def test_a_relay_keeps_nothing_of_the_hosts_and_coordinators_that_have_gone() -> None:
    """A storm judges only a process that lives for 30 s, which a relay seldom does there."""
    me, (ours, theirs) = psutil.Process(), socket.socketpair(type=socket.SOCK_SEQPACKET)
    with network_of(KEYS) as network, ours, theirs:
        router, address = network.listen(zmq.ROUTER)
        relay = Relay(lines := Lines(router), address, network, deadline=2)
        (thread := threading.Thread(target=relay.serve, args=(theirs,))).start()
        descriptors, threads = me.num_fds(), me.num_threads()
        try:
            for _ in range(15):
                coordinator, way = network.listen(zmq.ROUTER)
                ours.send(encode(m.Way(way, 1)))
                eventually(lambda way=way: relay._trunk and relay._trunk.address == way, "the relay to follow")
                hosts = [network.line(address, m.ToWorker) for _ in range(20)]
                for host in hosts:
                    host.send(_REPORT)
                _await_routes(coordinator, len(hosts), closed=False)
                for host in hosts:
                    host.close()
                _await_routes(coordinator, len(hosts), closed=True)
                coordinator.close()
            ours.send(encode(None))
            eventually(lambda: me.num_fds() <= descriptors and not lines.calling, "the descriptors to go")
            assert me.num_threads() <= threads and not relay.in_use
            assert not relay._bundler._known and not any(lines._routes.values())
        finally:
            ours.shutdown(socket.SHUT_WR)
            thread.join()


def _relays(c: Cluster, without: int | None = None) -> list[int]:
    """The hosts of a full set of relays, once everybody has had the time to turn to them."""

    def listed() -> list[int] | None:
        addresses = json.loads(unbroken("status", c.trial.directory, "--json").output)["relays"]
        hosts = [host for host in range(_HOSTS) for a in addresses if a.startswith(f"{c.network.address(host)}:")]
        return hosts if len(hosts) == 2 and without not in hosts else None

    hosts, then = eventually(listed, "two relays"), time()
    c.hosts[0].wait_for("step", lambda step: step["time"] > then + 1)
    return hosts


def _relayers(host: Command) -> list[psutil.Process]:
    found = []
    for child in psutil.Process(host.process.pid).children():
        with suppress(psutil.Error):
            found += [child] * (child.name() == "ub-relayer")
    return found


def test_a_relay_is_a_process_that_may_die_alone_and_ends_when_it_is_replaced(tmp_path: Path) -> None:
    with cluster(tmp_path, [1] * _HOSTS, "--max-stages", 1, "--fan-in", 2) as c:
        (dead, _), since = _relays(c), len(c.hosts[0].events)
        assert not [line for line in psutil.Process(c.hosts[dead].process.pid).net_connections() if not line.raddr]
        _relayers(c.hosts[dead])[0].kill()
        c.hosts[dead].wait_for("warning", lambda event: "relay ended" in event["message"])
        replaced = _relays(c, without=dead)[0]
        assert not evictions(c.hosts[0], since)

        c.hosts[replaced].signal_all(signal.SIGSTOP)
        _relays(c, without=replaced)
        c.hosts[replaced].signal_all(signal.SIGCONT)
        eventually(lambda: not _relayers(c.hosts[replaced]), "the relay to end")
        c.whole_again()


def test_no_fault_of_a_relay_or_under_relays_evicts_another_host(tmp_path: Path) -> None:
    with cluster(tmp_path, [1] * _HOSTS, "--max-stages", 1, "--fan-in", 2) as c:
        watcher = c.hosts[0]

        def only_evicts(host: int, since: int, struck: float) -> None:
            evicted_in_time(watcher, c.pid(host), struck, since)
            settled(watcher, _HOSTS - 1)
            assert evictions(watcher, since).keys() == {c.pid(host)}

        relay, since = _relays(c)[0], len(watcher.events)
        c.hosts[relay].signal_all(signal.SIGSTOP)
        only_evicts(relay, since, time())
        _relays(c, without=relay)
        c.hosts[relay].signal_all(signal.SIGCONT)
        c.whole_again()
        assert evictions(watcher, since).keys() == {c.pid(relay)}

        # From the coordinator only, so that the relay still seems well to the others.
        relay, since = _relays(c)[0], len(watcher.events)
        c.network.cut([relay], [0])
        only_evicts(relay, since, time())
        c.whole_again()

        relays, since = _relays(c), len(watcher.events)
        leaf = max(set(range(_HOSTS)) - set(relays))
        c.hosts[leaf].signal_all(signal.SIGSTOP)
        only_evicts(leaf, since, time())
        c.hosts[leaf].signal_all(signal.SIGCONT)
        c.whole_again()

        since = len(watcher.events)
        psutil.Process(boss(c.layout)).kill()
        settled(watcher, _HOSTS, without=[boss(c.layout)])
        assert not evictions(watcher, since)

        relays = _relays(c)
        watcher = next(host for number, host in enumerate(c.hosts) if number not in relays)
        since = len(watcher.events)
        for host in [c.hosts[relay] for relay in relays]:
            host.kill()
            c.hosts.remove(host)
        settled(watcher, _HOSTS - 2)
        assert evictions(watcher, since).keys() == set(map(c.pid, relays))


def test_a_relay_that_freezes_alone_is_replaced(tmp_path: Path) -> None:
    with cluster(tmp_path, [1] * _HOSTS, "--max-stages", 1, "--fan-in", 2) as c:
        (frozen, _), since = _relays(c), len(c.hosts[0].events)
        _relayers(c.hosts[frozen])[0].suspend()
        _relays(c, without=frozen)
        assert not evictions(c.hosts[0], since)
