"""Activations through torch.distributed arrive as they were sent, and a transfer can be abandoned at any moment."""

import os
import signal
import socket
import threading
import time
import weakref
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import permutations
from pathlib import Path
from queue import SimpleQueue

import psutil
import pytest
import torch

from tests.comm.test_group import LONG, Member, Remote, footprint, form
from tests.coordinator.test_crashes import replaced
from tests.jobs.traps import ACTIONS
from tests.support.clusters import cluster
from tests.support.fault_trial import VARIED, Trial, dp_groups, evicted_in_time, evictions, pids, settled
from tests.support.harness import JOBS, sets, unbroken
from tests.support.servers import eventually
from tests.worker.test_evaluation import scores
from unbroken.comm.distributed.gloo_link import Endpoint, Link
from unbroken.comm.distributed.group import GroupFailed
from unbroken.comm.distributed.p2p import PointToPoint
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.transport import Key, Transport
from unbroken.device.arithmetic import Arithmetic
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.tensors import Tensors
from unbroken.plan.layout import LayoutConfig

CPU, HERE = torch.device("cpu"), "127.0.0.1"
TWO_STAGES = ("--stages", 2, "--max-stages", 2, "--exchange", "torch")
BALLAST = 4 << 20
"""Bytes for each example. A micro-batch is then more than a connection holds."""


# One link, between two processes.


class End(Member):
    def link(self, rank: int) -> tuple[str, bytes]:
        published: SimpleQueue[tuple[str, bytes]] = SimpleQueue()
        endpoint = Endpoint(HERE)
        endpoint.listen(True)
        self.group = self.end = Link(endpoint, rank, lambda key, value: published.put((key, value)), LONG)
        self.pending = self.group.formed()
        return published.get()

    def begin(self, sends: bool) -> None:
        self.held.append(weakref.ref(block := torch.zeros(64 << 20, dtype=torch.uint8)))
        if sends:
            self.end.send([block])
        else:
            self.end.receive([block])
            threads = ThreadPoolExecutor(1)
            self.pending = threads.submit(self.end.wait)
            threads.shutdown(wait=False)

    def await_failure(self) -> bool:
        return isinstance(self.pending.exception(), GroupFailed)

    def reset_connections(self) -> None:
        ACTIONS["reset connections"](0)


@pytest.fixture
def half_sent(tmp_path: Path) -> Iterator[tuple[Remote, Remote]]:
    """A sender that has filled its connection with the start of a message, and the receiver, which is frozen."""
    sender, receiver = ends = [Remote(str(tmp_path / "output"), End) for _ in range(2)]
    try:
        form(ends, [end.link(rank) for rank, end in enumerate(ends)])
        sender.begin(True)
        sender.send_signal(signal.SIGSTOP)
        receiver.begin(False)
        receiver.send_signal(signal.SIGSTOP)
        process = psutil.Process(sender.process.pid)
        before = process.io_counters().write_chars
        process.resume()
        eventually(lambda: process.io_counters().write_chars > before + 10_000, "a part of the message")
        yield sender, receiver
        assert not (tmp_path / "output").read_text()
    finally:
        for end in ends:
            end.process.kill()


def thaw(end: Remote) -> None:
    psutil.Process(end.process.pid).resume()


def test_a_sender_frees_a_half_sent_message_at_once(half_sent: tuple[Remote, Remote]) -> None:
    half_sent[0].close()


def test_a_receiver_frees_half_a_message_from_a_frozen_sender_at_once(half_sent: tuple[Remote, Remote]) -> None:
    sender, receiver = half_sent
    sender.send_signal(signal.SIGSTOP)
    thaw(receiver)
    eventually(lambda: not _unread(psutil.Process(receiver.process.pid)), "the receiver to read what has come")
    receiver.close()
    assert receiver.await_failure()


@pytest.mark.parametrize("fault", ["kill", "reset"])
def test_a_receive_fails_when_its_connection_ends_in_mid_message(half_sent: tuple[Remote, Remote], fault: str) -> None:
    sender, receiver = half_sent
    if fault == "kill":
        sender.send_signal(signal.SIGKILL)
    else:
        sender.reset_connections()
    thaw(receiver)
    assert receiver.await_failure()
    receiver.close()


def _unread(process: psutil.Process) -> int:
    """Bytes that wait in its TCP sockets."""
    ports = {f"{line.laddr.port:04X}" for line in process.net_connections("tcp4")}
    rows = [row.split() for row in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return sum(int(row[4].split(":")[1], 16) for row in rows if row[1][-4:] in ports)


# Several workers' links, with one thread in place of their processes.


class Workers:
    def __init__(self, patience: float) -> None:
        job, layout_config = JobFile("", (), Arithmetic()), LayoutConfig(1, None, "auto")
        settings = Settings(job, "", 1, layout_config, 0, 60.0, Cadence(), "torch", bind=HERE, advertise=HERE)
        self.network = Network(Keys("token", "run"), settings)
        self.transports = {name: Transport(self.network, name, settings.deadline) for name in "abc"}
        self.p2p = {name: PointToPoint(transport, patience) for name, transport in self.transports.items()}

    def begin(self, generation: int, opened: str = "abc") -> None:
        addresses = {name: transport.address for name, transport in self.transports.items()}
        for transport in self.transports.values():
            transport.begin(generation)
            transport.connect(generation, addresses, addresses)
        for name in opened:
            self.p2p[name].open(generation, CPU)

    def tick(self) -> str:
        for transport in self.transports.values():
            transport.receive(0.0)
        return "".join(p2p.tick() for p2p in self.p2p.values())

    def take(self, name: str, key: Key) -> Tensors:
        transport = self.transports[name]
        while key not in transport:
            assert not self.tick()
            time.sleep(0.001)
        return transport.take(transport.generation, key, CPU).tensors

    def close(self) -> None:
        for p2p in self.p2p.values():
            p2p.close()


@pytest.fixture
def workers(request: pytest.FixtureRequest) -> Iterator[Workers]:
    threads, workers = set(threading.enumerate()), Workers(getattr(request, "param", LONG))
    yield workers
    workers.close()
    threads |= {transport.chores_thread for transport in workers.transports.values()}
    eventually(lambda: set(threading.enumerate()) <= threads, "the links' threads to end")
    for transport in workers.transports.values():
        transport.begin(-1)
    workers.network.close()


def assorted(size: int) -> Tensors:
    x = torch.randn(size, 3, 2)
    odd = (x.permute(2, 0, 1).bfloat16(), x[:, ::2], x > 0, torch.view_as_complex(x).conj(), x.sum().long(), x[:0])
    return (x.clone().requires_grad_(), None, *odd)


def test_any_tensors_cross_in_both_directions_at_once(workers: Workers) -> None:
    workers.begin(1)
    messages = [assorted(2), (), assorted(300_000), (None,), assorted(7)]
    for number, tensors in enumerate(messages):
        for sender, receiver in permutations("abc", 2):
            workers.p2p[sender].send(1, receiver, (sender, number), tensors)
            workers.transports[sender].send(1, receiver, ("zeromq", sender, number), tensors)
    for number in reversed(range(len(messages))):
        for sender, receiver in permutations("abc", 2):
            got, expected = (workers.take(receiver, (*way, sender, number)) for way in ((), ("zeromq",)))
            torch.testing.assert_close(got, expected, rtol=0, atol=0, check_stride=True)
            assert [t is not None and t.requires_grad for t in got] == [
                t is not None and t.requires_grad for t in expected
            ]


def test_a_message_waits_for_a_peer_that_is_still_loading(workers: Workers) -> None:
    workers.begin(1, opened="a")
    workers.p2p["a"].send(1, "b", ("x",), (torch.ones(3),))
    eventually(lambda: workers.tick() or workers.p2p["b"]._early, "the address to arrive")
    workers.p2p["b"].open(1, CPU)
    torch.testing.assert_close(workers.take("b", ("x",)), (torch.ones(3),))


def test_a_sender_lets_go_of_its_tensors_though_nothing_comes_back(workers: Workers) -> None:
    workers.begin(1)
    memory = weakref.ref((tensor := torch.ones(1000)).untyped_storage())
    workers.p2p["a"].send(1, "b", ("x",), (tensor,))
    del tensor
    assert memory() is not None
    eventually(lambda: workers.tick() or memory() is None, "the acknowledgement")
    assert not workers.tick()


def test_the_port_is_deaf_unless_a_link_is_forming(workers: Workers) -> None:
    workers.begin(1)
    links = workers.p2p["a"]._links
    assert links and links._endpoint
    for peer in "bc":
        with pytest.raises(TimeoutError):
            socket.create_connection(links._endpoint._port.address, timeout=0.2)
        workers.p2p[peer].send(1, "a", ("x",), (torch.ones(3),))
        workers.take("a", ("x",))
        eventually(lambda: all(one.backlog is None for one in links._peers.values()), "the link to be in use")


def test_the_port_is_sealed_before_a_link_is_in_use(workers: Workers, monkeypatch: pytest.MonkeyPatch) -> None:
    def listen(endpoint: Endpoint, accepts: bool) -> None:
        if endpoint is own and not accepts:
            in_use.put(peers["b"].backlog is None)
        real(endpoint, accepts)

    workers.begin(1)
    links = workers.p2p["a"]._links
    assert links
    own, peers, real, in_use = links._endpoint, links._peers, Endpoint.listen, SimpleQueue[bool]()
    monkeypatch.setattr(Endpoint, "listen", listen)
    workers.p2p["b"].send(1, "a", ("x",), (torch.ones(3),))
    workers.take("a", ("x",))
    eventually(lambda: not in_use.empty(), "the port to be sealed")
    assert not in_use.get()


@pytest.mark.parametrize("workers", [0.3], indirect=True)
def test_a_link_that_a_firewall_blocks_is_reported(workers: Workers, monkeypatch: pytest.MonkeyPatch) -> None:
    workers.begin(1)
    monkeypatch.setattr(Endpoint, "listen", lambda *_: None)
    workers.p2p["a"].send(1, "b", ("x",), (torch.ones(3),))
    assert "no connection after 0.3 s" in eventually(workers.tick, "the failure")
    ports = [p2p._links._endpoint._port for p2p in workers.p2p.values() if p2p._links and p2p._links._endpoint]
    workers.close()
    for port in ports:  # Unlike a firewall, the filter also blocks the worker's own connection, which wakes Gloo.
        port.unseal()


def test_generations_that_end_at_any_moment_leak_nothing(workers: Workers) -> None:
    workers.begin(1, opened="")
    for sender, receiver in permutations("abc", 2):
        workers.transports[sender].send(1, receiver, (sender,))
        workers.take(receiver, (sender,))
    (threads, descriptors), tensor = footprint(), torch.ones(1 << 20)
    for generation in range(2, 2 + int(os.environ.get("GENERATIONS", "40"))):
        workers.begin(generation)
        for sender, receiver in permutations("abc", 2):
            workers.p2p[sender].send(generation, receiver, (sender,), (tensor, tensor))
        for _ in range(generation % 20):
            workers.tick()
            time.sleep(0.001)
        workers.close()
    eventually(lambda: footprint()[0] <= threads and footprint()[1] <= descriptors, "threads and descriptors to go")


# Whole runs.


def gloo_threads(pid: int) -> int:
    """One for each endpoint and each group."""
    names = []
    for path in Path(f"/proc/{pid}/task").glob("*/comm"):
        with suppress(OSError):
            names.append(path.read_text().strip())
    return names.count("gloo_tcp_loop")


def listening_ports(process: psutil.Process) -> int:
    return sum(connection.status == psutil.CONN_LISTEN for connection in process.net_connections("tcp"))


def test_the_default_backend_starts_nothing_of_gloo(tmp_path: Path) -> None:
    with Trial(tmp_path, "--stages", 2) as trial:
        run = trial.run(2)
        assert not any(map(gloo_threads, pids(settled(run, 2))))
        trial.finish(run)


@pytest.mark.parametrize(("schedule", "stages"), [("two-way", 4), ("1f1b", 2)])
def test_offloading_and_evaluation_give_the_bits_of_the_reference(tmp_path: Path, schedule: str, stages: int) -> None:
    flags = ("--stages", stages, "--max-stages", stages, "--schedule", schedule, "--exchange", "torch")
    given = {"name": "varied.py", "steps": 40, "every": 10}
    with Trial(tmp_path, *flags, deadline=60, job=JOBS / "restless.py", **given) as trial:
        sends = trial.arm("gloo-send", "sleep", 0, again=True)
        run = trial.run(4)
        if schedule == "1f1b":  # Its first stage has work to spare only if gradients return faster than it uses them.
            trial.arm("backward", "sleep", 0.03, only=dp_groups(settled(run, 4))[0][0], again=True).fired()
            eventually(lambda: any(entry.details[0] == 0 for entry in trial.diary("hand")), "offloading in stage 0")
            trial.disarm("backward")
        eventually(lambda: len({entry.details[0] for entry in trial.diary("hand")}) >= 2, "offloading in two chunks")
        layout = settled(run, 4)
        trial.finish(run)
    assert layout["schedule"] == schedule and {firing.pid for firing in sends.firings()} == pids(layout)
    assert not run.all("evicted") and not any("says:" in warning["message"] for warning in run.all("warning"))
    single = unbroken("reference", JOBS / "restless.py", "--dir", tmp_path / "single", "--json", *sets(**given))
    assert scores(run.events) == scores(single.events) and len(scores(run.events)) == 5


def test_the_survivors_of_faults_keep_no_threads_or_ports_of_old_links(tmp_path: Path) -> None:
    """In a two-way pipeline of two stages, where both workers send activations and gradients to each other."""
    flags = (*TWO_STAGES, "--schedule", "two-way")
    with Trial(tmp_path, *flags, job=VARIED, micro_batches=4, ballast=1 << 16) as trial:
        run = trial.run(2)
        layout = settled(run, 2)
        survivor = psutil.Process(min(pids(layout)))
        ports = listening_ports(survivor)
        for phase in ("gloo-send", "gloo-receive", "gloo-send"):
            since, (victim,) = len(run.events), pids(layout) - {survivor.pid}
            evicted_in_time(run, victim, trial.arm(phase, "kill", only=victim).fired().time, since)
            layout = settled(run, 2, without=[victim], since=since)
            assert layout["schedule"] == "two-way" and evictions(run, since).keys() == {victim}
            eventually(lambda: gloo_threads(survivor.pid) == 2, "only one group and one endpoint")
            eventually(lambda: listening_ports(survivor) == ports, "the old ports to close")
        trial.finish(run)


def test_a_worker_killed_frozen_or_reset_in_a_transfer(tmp_path: Path) -> None:
    flags = (*TWO_STAGES, "--schedule", "zb-v")
    with Trial(tmp_path, *flags, job=VARIED, steps=80, micro_batches=4, ballast=BALLAST, every=20) as trial:
        run = trial.run(4)
        layout = settled(run, 4)
        for phase in ("gloo-send", "gloo-receive"):
            # The victim's replacement dies too, as it links. A survivor might hold the last copy of a stage.
            linking = trial.arm("gloo-linking", "kill", spare=pids(layout)) if phase == "gloo-send" else None
            since = len(run.events)
            death = trial.arm(phase, "kill").fired()
            evicted_in_time(run, death.pid, death.time)
            layout = replaced(run, layout, {death.pid, *([linking.fired().pid] if linking else [])}, since)
        since, frozen = len(run.events), trial.arm("gloo-receive", "freeze").fired()
        evicted_in_time(run, frozen.pid, frozen.time, since)
        settled(run, 3, without=[frozen.pid], since=since)
        os.kill(frozen.pid, signal.SIGCONT)
        assert pids(settled(run, 4, since=since)) == pids(layout)
        assert evictions(run, since).keys() == {frozen.pid}
        since, reset = len(run.events), trial.arm("gloo-receive", "reset connections").fired()
        step = run.wait_for("step", since=len(run.events))["step"]
        run.wait_for("step", lambda event: event["step"] > step)
        assert pids(settled(run, 4)) == pids(layout)
        assert evictions(run, since).keys() <= {reset.pid}
        trial.finish(run)
        assert not run.all("restored") and not any("keeps failing" in e["message"] for e in run.all("warning"))


def test_a_survivor_killed_as_it_links_after_a_crash(tmp_path: Path) -> None:
    """It may hold the last copy of a stage by then, so the run may restore a checkpoint."""
    with Trial(tmp_path, *TWO_STAGES, "--schedule", "zb-v", job=VARIED, micro_batches=4, ballast=1 << 16) as trial:
        run = trial.run(4)
        layout = settled(run, 4)
        since, (first, second) = len(run.events), (dp_group[0] for dp_group in dp_groups(layout))
        deaths = trial.arm("gloo-linking", "kill", only=second), trial.arm("gloo-send", "kill", only=first)
        for death in (trap.fired() for trap in reversed(deaths)):
            evicted_in_time(run, death.pid, death.time)
        replaced(run, layout, {first, second}, since)
        trial.finish(run)


def test_a_host_cut_off_in_a_transfer_is_evicted_and_returns(tmp_path: Path) -> None:
    given = {"job": VARIED, "steps": 60, "micro_batches": 4, "ballast": BALLAST}
    with cluster(tmp_path, [2, 1, 1], *TWO_STAGES, "--exchange", "torch-insecure", **given) as c:
        watcher, victim = c.hosts[0], c.pid(2)
        since, frozen = len(watcher.events), c.trial.arm("gloo-receive", "freeze", only=victim).fired()
        eventually(lambda: psutil.Process(victim).status() == psutil.STATUS_STOPPED, "the receiver to stop")
        c.network.cut([2], [0, 1, 3])
        os.kill(victim, signal.SIGCONT)
        evicted_in_time(watcher, victim, frozen.time, since)
        settled(watcher, 3, without=[victim], since=since)
        c.whole_again()
        assert evictions(watcher, since).keys() == {victim}
