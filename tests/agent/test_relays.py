"""Relays batch a large run's messages, and no failure of a relay gets another host evicted."""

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
import pytest
import zmq

from tests.support.clusters import Cluster, cluster
from tests.support.fault_trial import boss, evicted_in_time, evictions, settled
from tests.support.harness import Command, unbroken
from tests.support.loopback import KEYS, network_of
from tests.support.servers import eventually
from unbroken.agent.following.relay import Relay
from unbroken.agent.following.routes import RouteSelector, door
from unbroken.comm import messages as m
from unbroken.comm.batching import Bundler, DownstreamBatch, Envelope, Packer, UpstreamBatch, Window
from unbroken.comm.listener import Listener
from unbroken.comm.sockets import Codec, Socket, drain, encode
from unbroken.comm.system import Inbox
from unbroken.coordinator.relays import Relays
from unbroken.plan.layout import Layout
from unbroken.worker.protocol import WorkerProtocol

_HOSTS = 7
_SEQ = m.SequenceNumber(1, 2)
_REPORT = msgspec.structs.replace(WorkerProtocol(m.Peer("w", "host", 1, "", 1)).report(), seq=_SEQ)


def _awaiting(*routes: bytes) -> Bundler:
    bundler = Bundler()
    bundler.note(DownstreamBatch((Envelope(b"", _SEQ, routes),), hold=0.25, sent=1), now=1)
    for route in routes:
        bundler.take(route, _REPORT, 1)
    assert bundler.bundle(1)
    return bundler


def test_votes_are_batched_and_heartbeats_wait_no_longer_than_the_hold_time() -> None:
    bundler, vote = _awaiting(b"a", b"b"), msgspec.structs.replace(_REPORT, answer=m.Done())
    bundler.take(b"a", vote, 2.0)
    assert bundler.bundle(2.1) is None
    bundler.take(b"b", vote, 2.1)
    assert bundler.bundle(2.1) == UpstreamBatch(((b"a", vote), (b"b", vote)), (), 2.1)
    bundler.take(b"a", m.Heartbeat(1, 2, 0), 3.0)
    assert bundler.bundle(3.2) is None and bundler.bundle(3.25)


def test_a_new_coordinator_gets_each_layout_once_from_a_relay() -> None:
    bundler, old, new = _awaiting(b"a"), *(Layout((), ((name * 1000,),), ((1,),), "1f1b") for name in "on")
    inventories = [m.Inventory(None, None, m.RecentHistory(), layout) for layout in (new, old, None, new, new)]
    reports = [(bytes([n]), msgspec.structs.replace(_REPORT, answer=one)) for n, one in enumerate(inventories)]
    for route, report in reports:
        bundler.take(route, report, 2)
    assert 2000 < len(data := encode(bundler.bundle(3))) < len(encode(reports)) - 1900
    assert Codec[UpstreamBatch](UpstreamBatch).decode(data).whole_messages() == reports


def test_failures_are_forwarded_at_once() -> None:
    bundler = _awaiting(b"a", b"b")
    bundler.take(b"a", msgspec.structs.replace(_REPORT, hung_call="a layer"), 2)
    assert bundler.bundle(2)
    bundler.close(b"b", 3)
    assert bundler.bundle(3) == UpstreamBatch((), (b"b",), 3)


def test_a_relay_that_wakes_forwards_disconnects_but_no_stale_heartbeat() -> None:
    bundler = _awaiting(b"a")
    bundler.take(b"a", m.Heartbeat(1, 2, 0), 2)
    bundler.take(b"a", m.Disconnect("w", 1), 2)
    bundler.close(b"a", 2)
    bundler.forget_reports()
    assert bundler.bundle(2) == UpstreamBatch(((b"a", m.Disconnect("w", 1)),), (b"a",), 2)


def test_a_broadcast_is_sent_once_and_each_recipient_s_messages_stay_in_order() -> None:
    packer, wanted = Packer(), {b"a": [b"x", b"y"], b"b": [b"x", b"y"], b"c": [b"y", b"x", b"x"]}
    for route, messages in wanted.items():
        for data in messages:
            packer.add(route, data, None)
    (batch,) = packer.parcels(0, 0)
    assert {r: [message.data for message in batch.messages if r in message.routes] for r in wanted} == wanted
    assert len(batch.messages) == 4


def _heartbeats(hosts: int, relays: Relays, now: float) -> dict[str, tuple[m.HostHeartbeat, float]]:
    names = map(str, range(hosts))
    return {n: (m.HostHeartbeat(n, 1, _SEQ, relay=f"{n}:1" * (n in relays.appointed)), now) for n in names}


def test_a_thousand_hosts_share_their_relays_evenly_and_a_failover_keeps_them() -> None:
    relays = Relays("old:1", m.RouteTable(), 64, 5)
    relays.review(_heartbeats(64, relays, 0), 0)
    assert not relays.appointed
    for now in (1, 2):
        relays.review(hosts := _heartbeats(1000, relays, now), now)
    assert len(relays.table.relays) == 32
    chosen = [RouteSelector(name, 0, 5) for name in hosts]
    for selector in chosen:
        selector.choose(relays.table, alone=False)
    assert max(Counter(selector.relays[0] for selector in chosen).values()) < 50
    successor, lost = Relays("new:1", relays.table, 64, 5), relays.appointed.pop()
    del hosts[lost]
    for present in ({}, hosts):
        successor.review(present, 2)
        assert successor.table.relays == relays.table.relays
    successor.review({name: (heartbeat, 6) for name, (heartbeat, _) in hosts.items()}, 6)
    assert f"{lost}:1" not in successor.table.relays and len(successor.appointed) == 32


def test_a_successor_that_hears_none_of_its_relays_appoints_others_well_within_a_deadline() -> None:
    """Seed 6500000482 of the simulation, in which all hosts were restarted."""
    successor = Relays("new:1", m.RouteTable(1, "old:1", ("a:1", "b:1", "c:1", "d:1"), turns=4), 64, 5)
    successor.review(_heartbeats(40, successor, 1), 1, size=120)
    assert not successor.appointed
    for now in (2.1, 2.2):
        successor.review(_heartbeats(40, successor, now), now, size=120)
    assert len(successor.appointed) == 4 and len(successor.table.relays) == 8


def test_a_relay_that_is_stopping_stays_until_another_runs() -> None:
    relays = Relays("c:1", m.RouteTable(), 64, 5)
    for now in (1, 2):
        relays.review(hosts := _heartbeats(200, relays, now), now)
    listed, one = relays.table.relays, min(relays.appointed)
    stopping = {name: (msgspec.structs.replace(heartbeat, relay=None), 2) for name, (heartbeat, _) in hosts.items()}
    for present in (stopping, hosts | {one: stopping[one]}):
        relays.review(present, 2)
        assert relays.table.relays == listed
    relays.review(_heartbeats(200, relays, 3) | {one: stopping[one]}, 3)
    assert len(relays.table.relays) == len(listed) and f"{one}:1" not in relays.table.relays


def test_a_host_keeps_to_a_relay_while_that_answers() -> None:
    selector = RouteSelector("host", 0, 5)
    selector.choose(m.RouteTable(1, "c:1", ("a:1", "b:1", "d:1")), alone=False)
    first, second = (m.Route(address, 7) for address in selector.relays)
    for route, silence, taken in (
        (m.Route("c:1", 7), 0, None),
        (m.Route("c:1", 7), 0.1, None),
        (first, 0, first),
        (second, 0.5, first),
    ):
        selector.answered(route, route.address == "c:1", silence)
        assert selector.taken == taken
    selector.answered(second, False, 1.0)
    assert selector.taken == second and selector.is_outdated(m.Route(first.address, 6), False)
    selector.answered(first, False, 0)
    assert selector.taken == second
    selector.answered(first, False, 1.0)
    assert selector.taken == first and not selector.stranded(2) and selector.stranded(3)


def test_a_relay_sends_only_the_latest_reports_and_only_as_fast_as_they_are_read() -> None:
    window, bundler, batch = Window(deadline=5), _awaiting(b"a"), UpstreamBatch((), (b"b",))
    serials = [window.number(one, now).serial for now, one in enumerate((batch, batch, None, None, None))]
    assert not window.is_open and window.lag(6) == 6
    for serial in (5, 6):
        bundler.take(b"a", report := msgspec.structs.replace(_REPORT, serial=serial), serial)
    window.note(DownstreamBatch((), 0, 0, read=serials[0]), now=7)
    assert window.is_open, "keepalives must not fill it"
    assert window.number(bundler.bundle(7), 7) == UpstreamBatch(((b"a", report),), (), 7, serial=6, round_trip=7)


@pytest.mark.parametrize("deadlines", [0, 1.5, 7, 100])
@pytest.mark.parametrize("running", [0, 4, 32])
def test_of_a_thousand_starting_hosts_few_go_to_the_coordinator_or_to_one_relay(running: int, deadlines: float) -> None:
    table = m.RouteTable(1, "c:1", tuple(f"{relay}:1" for relay in range(running)), turns=32)
    doors = Counter(door(table, host / 1000, deadlines) for host in range(1000))
    assert doors.pop("c:1", 0) <= 32 and (doors.pop("", 0) == 0) == (running == 32)
    assert max(doors.values(), default=0) < 90


def test_each_starting_host_gets_a_turn_at_the_coordinator_if_no_relay_takes_its_proof() -> None:
    table = m.RouteTable(1, "c:1", ("a:1", "b:1"), turns=4)
    assert all("c:1" in {door(table, host / 100, waited) for waited in range(7)} for host in range(100))


@pytest.mark.parametrize("lag", [None, 3.0], ids=["dead relays", "a slow coordinator"])
def test_few_hosts_of_a_thousand_dial_the_coordinator_and_none_past_a_live_relay(lag: float | None) -> None:
    table, dialling = m.RouteTable(1, "c:1", tuple(f"{relay}:1" for relay in range(32)), turns=32), Counter[int]()
    for host in range(1000):
        selector = RouteSelector(str(host), host / 1000, 5)
        selector.choose(table, alone=False)
        selector.answered(m.Route(selector.relays[0], 7), direct=False, silence=0)
        for now in range(3, 58, 5):
            for relay in selector.to_ask(now, silence=now) if lag else ():
                selector.hear_relay(relay, m.RelayState(7, lag), now)
            dialling[now] += selector.review(now, silence=now)
            assert selector.to_try(now, silence=now) == [selector.address]
    assert max(dialling.values()) < 100 and dialling.total() == (0 if lag else 1000)


def test_a_host_whose_last_live_relay_hears_no_coordinator_finds_one_that_does() -> None:
    """Seed 6500000264 of the simulation."""
    selector = RouteSelector("host", 0.0, 5)
    selector.choose(m.RouteTable(1, "c:1", tuple(f"{relay}:1" for relay in range(4)), turns=2), alone=False)
    dead, cut_off = selector.relays
    selector.answered(m.Route(dead, 7), direct=False, silence=0)
    selector.dropped(dead)
    for now in (2.0, 2.5, 3.0):
        for relay in set(selector.to_ask(now, silence=now)) - {dead}:
            selector.hear_relay(relay, m.RelayState(7, now if relay == cut_off else 0.01), now)
        assert not selector.review(now, silence=now)
    assert set(selector.to_try(3.0, silence=3.0)) - {dead, cut_off}


def _await_routes(coordinator: Socket, count: int, closed: bool) -> None:
    routes, codec = set(), Codec[UpstreamBatch](UpstreamBatch)

    def all_told() -> bool:
        for relay, data in drain(coordinator):
            bundle = codec.decode(data)
            coordinator.send_multipart([relay, encode(DownstreamBatch((), 0, 0, read=bundle.serial))])
            routes.update(bundle.closed if closed else (route for route, _ in bundle.messages))
        return len(routes) == count

    eventually(all_told, "word of every host")


def test_a_relay_keeps_nothing_of_the_hosts_and_coordinators_that_have_gone() -> None:
    """The fault-injection soak test checks only processes that live for 30 s, which its relays seldom do."""
    me, (ours, theirs) = psutil.Process(), socket.socketpair(type=socket.SOCK_SEQPACKET)
    with network_of(KEYS) as network, ours, theirs:
        router, address = network.listen(zmq.ROUTER)
        relay, inbox = Relay(listener := Listener(router), address, network, deadline=2), Inbox()
        (thread := threading.Thread(target=relay.serve, args=(theirs, inbox))).start()
        descriptors, threads = me.num_fds(), me.num_threads()
        try:
            for _ in range(15):
                coordinator, route = network.listen(zmq.ROUTER)
                ours.send(encode(m.Route(route, 1)))
                eventually(
                    lambda route=route: relay._upstream and relay._upstream.address == route, "the relay to follow"
                )
                hosts = [network.line(address, m.ToWorker) for _ in range(20)]
                for host in hosts:
                    host.send(_REPORT)
                _await_routes(coordinator, len(hosts), closed=False)
                for host in hosts:
                    host.close()
                _await_routes(coordinator, len(hosts), closed=True)
                coordinator.close()
            ours.send(encode(None))
            eventually(lambda: me.num_fds() <= descriptors and not listener.calling, "the descriptors to go")
            assert me.num_threads() <= threads and not relay.in_use
            assert not relay._bundler._known and not any(listener._routes.values())
        finally:
            ours.shutdown(socket.SHUT_WR)
            thread.join()


def _relays(c: Cluster, without: int | None = None) -> list[int]:
    """The hosts that run the two relays, once every host has had time to switch to them."""

    def listed() -> list[int] | None:
        addresses = json.loads(unbroken("status", c.trial.directory, "--json").output)["relays"]
        hosts = [host for host in range(_HOSTS) for a in addresses if a.startswith(f"{c.network.address(host)}:")]
        return hosts if len(hosts) == 2 and without not in hosts else None

    hosts, then = eventually(listed, "two relays"), time()
    c.hosts[0].wait_for("step", lambda step: step["time"] > then + 1)
    return hosts


def _relay_processes(host: Command) -> list[psutil.Process]:
    found = []
    for child in psutil.Process(host.process.pid).children():
        with suppress(psutil.Error):
            found += [child] * (child.name() == "ub-relayer")
    return found


def test_a_relay_is_a_process_that_may_die_alone_and_ends_when_it_is_replaced(tmp_path: Path) -> None:
    with cluster(tmp_path, [1] * _HOSTS, "--max-stages", 1, "--fan-in", 2) as c:
        (dead, _), since = _relays(c), len(c.hosts[0].events)
        assert not [line for line in psutil.Process(c.hosts[dead].process.pid).net_connections() if not line.raddr]
        _relay_processes(c.hosts[dead])[0].kill()
        c.hosts[dead].wait_for("warning", lambda event: "relay ended" in event["message"])
        replaced = _relays(c, without=dead)[0]
        assert not evictions(c.hosts[0], since)

        c.hosts[replaced].signal_all(signal.SIGSTOP)
        _relays(c, without=replaced)
        c.hosts[replaced].signal_all(signal.SIGCONT)
        eventually(lambda: not _relay_processes(c.hosts[replaced]), "the relay to end")
        c.whole_again()


def test_no_fault_of_a_relay_or_under_relays_evicts_another_host(tmp_path: Path) -> None:
    with cluster(tmp_path, [1] * _HOSTS, "--max-stages", 1, "--fan-in", 2) as c:
        watcher = c.hosts[0]

        def only_evicts(host: int, since: int, fault_time: float) -> None:
            evicted_in_time(watcher, c.pid(host), fault_time, since)
            settled(watcher, _HOSTS - 1)
            assert evictions(watcher, since).keys() == {c.pid(host)}

        relay, since = _relays(c)[0], len(watcher.events)
        c.hosts[relay].signal_all(signal.SIGSTOP)
        only_evicts(relay, since, time())
        _relays(c, without=relay)
        c.hosts[relay].signal_all(signal.SIGCONT)
        c.whole_again()
        assert evictions(watcher, since).keys() == {c.pid(relay)}

        # Cut the relay off from the coordinator only, so that it still looks healthy to its clients.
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
        killed = time()
        for relay in relays:  # If one of them had the coordinator, the next layout comes before its eviction.
            evicted_in_time(watcher, c.pid(relay), killed, since)
        settled(watcher, _HOSTS - 2)
        assert evictions(watcher, since).keys() == set(map(c.pid, relays))


def test_a_relay_that_freezes_alone_is_replaced(tmp_path: Path) -> None:
    with cluster(tmp_path, [1] * _HOSTS, "--max-stages", 1, "--fan-in", 2) as c:
        (frozen, _), since = _relays(c), len(c.hosts[0].events)
        _relay_processes(c.hosts[frozen])[0].suspend()
        _relays(c, without=frozen)
        assert not evictions(c.hosts[0], since)


def test_relays_are_appointed_for_the_hosts_that_have_only_been_announced() -> None:
    relays = Relays("c:1", m.RouteTable(), 12, 5)
    relays.review(_heartbeats(10, relays, 0), 0)
    assert not relays.appointed
    relays.announced = 30
    relays.review(_heartbeats(10, relays, 1), 1)
    assert len(relays.appointed) == 5 and relays.table.turns == 1
