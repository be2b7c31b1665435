"""Attacks by someone without the token, against the guarantees of SECURITY.md."""

import ast
import json
import os
import re
import shutil
import signal
import socket
import ssl
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from http.client import HTTPException
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

import msgspec
import psutil
import pytest
import zmq
import zmq.utils.z85
from zmq.utils.monitor import parse_monitor_message

from tests.simulation.store import Files
from tests.support import attacks
from tests.support.attacks import Tap, connect, say
from tests.support.browser import fetch
from tests.support.harness import GPT, JOBS, PATIENCE, ROOT, Bits, Command, sets, unbroken
from tests.support.loopback import KEYS, TOKEN, RawPeer, network_of
from tests.support.servers import EtcdCluster, S3Server, eventually
from unbroken.agent.joining.last_entry import Memory
from unbroken.checkpoint import ledger
from unbroken.checkpoint.records.run import read_run, read_status, stored_run
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.comm import messages as m
from unbroken.comm.etcd import Etcd
from unbroken.comm.sockets import Connection, Keys, Network, Socket, drain, encode
from unbroken.comm.transport import Transport
from unbroken.coordinator.election import Claim, Election

SMALL = {"blocks": 2, "width": 16, "heads": 2, "sequence": 8, "batch": 8, "micro_batch": 2}
ENDLESS = sets(steps=100_000, **SMALL)


@pytest.fixture
def network() -> Iterator[Network]:
    with network_of(KEYS) as network:
        yield network


def received(socket: Socket) -> list[bytes]:
    assert socket.poll(int(1000 * PATIENCE))
    return socket.recv_multipart()


def assert_only_members_are_heard(network: Network, server: Socket, address: str, kind: int) -> None:
    with network.dial(kind, address) as member:
        member.send(b"member")
        assert received(server)[-1] == b"member"
    assert drain(server) == []


# One socket at a time.


@pytest.mark.parametrize(
    ("server_kind", "client_kind"), [(zmq.PULL, zmq.PUSH), (zmq.ROUTER, zmq.DEALER), (zmq.DEALER,) * 2]
)
def test_no_older_or_weaker_handshake_gets_in(network: Network, server_kind: int, client_kind: zmq.SocketType) -> None:
    server, address = network.listen(server_kind)
    for name, opening in attacks.openings(client_kind.name.encode(), b"stranger").items():
        assert len(say(connect(address), opening)) <= len(attacks.greeting()), name
    assert_only_members_are_heard(network, server, address, client_kind)


@pytest.mark.parametrize("name", ["ZMTP 1.0 unversioned", "ZMTP 1.0", "ZMTP 2.0", "NULL", "PLAIN"])
def test_those_handshakes_do_get_into_an_open_socket(network: Network, name: str) -> None:
    server = network.context.socket(zmq.PULL)
    server.plain_server = name == "PLAIN"
    gate = network.context.socket(zmq.REP)
    gate.bind("inproc://zeromq.zap.01")
    with connect(f"127.0.0.1:{server.bind_to_random_port('tcp://127.0.0.1')}") as line:
        line.sendall(attacks.openings(b"PUSH", b"stranger")[name])
        if name == "PLAIN":
            gate.send_multipart([*received(gate)[:2], b"200", b"", b"", b""])
        if name.startswith("ZMTP"):
            assert received(server) == [b"stranger"]
        else:
            assert line.makefile("rb").read(72)[67:] == (b"READY" if name == "NULL" else b"WELCO")


@pytest.mark.parametrize("keys", [Keys("another", "run"), Keys(TOKEN, "another")], ids=["token", "run"])
def test_other_keys_can_neither_send_nor_receive(network: Network, keys: Keys) -> None:
    with network_of(keys) as other:
        for listener, dialler in ((network, other), (other, network)):
            server, address = listener.listen(zmq.PULL)
            failures = server.get_monitor_socket(zmq.EVENT_HANDSHAKE_FAILED_PROTOCOL)
            with dialler.dial(zmq.PUSH, address) as client:
                client.send(b"wrong")
                received(failures)
            assert_only_members_are_heard(listener, server, address, zmq.PUSH)
            server.disable_monitor()


def test_a_capture_shows_no_key_or_message_and_cannot_be_replayed(network: Network) -> None:
    server, address = network.listen(zmq.PULL)
    with Tap(address) as tap, network.dial(zmq.PUSH, tap.address) as client:
        client.send(b"gradient" * 100)
        received(server)
    keys = (KEYS.server_public, KEYS.server_secret, KEYS.client_public, KEYS.client_secret)
    for secret in (b"gradient", TOKEN.encode(), *keys, *map(zmq.utils.z85.decode, keys)):
        assert secret not in tap.sent + tap.answered
    assert b"READY" in tap.answered
    assert b"READY" not in say(connect(address), bytes(tap.sent))
    assert_only_members_are_heard(network, server, address, zmq.PUSH)


def test_a_fake_server_learns_nothing_and_is_not_believed(network: Network) -> None:
    server, address = network.listen(zmq.ROUTER)
    with Tap(address) as tap, network.dial(zmq.DEALER, tap.address) as client:
        client.send(b"")
        server.send_multipart([received(server)[0], b"order"])
        received(client)
    for speech in (*attacks.openings(b"DEALER", b"order").values(), bytes(tap.answered)):
        with socket.create_server(("127.0.0.1", 0)) as fake:
            client = network.dial(zmq.DEALER, f"127.0.0.1:{fake.getsockname()[1]}")
            client.send(b"gradient")
            heard = say(fake.accept()[0], speech)
        assert b"gradient" not in heard and b"INITIATE" not in heard
        assert drain(client) == []
        client.close()


def test_strangers_who_say_too_much_or_nothing_are_hung_up_on(network: Network) -> None:
    server, address = network.listen(zmq.PULL)
    for opening in (b"", attacks.greeting() + attacks.frame(b"", flags=4, size=1 << 40)):
        say(connect(address), opening)
    assert_only_members_are_heard(network, server, address, zmq.PUSH)


def test_a_stranger_on_a_dead_peers_port_neither_blocks_transport_nor_hides_the_next_peer(network: Network) -> None:
    transport = Transport(network, "a", 2.0)
    with socket.create_server(("127.0.0.1", 0)) as stranger:
        address = f"127.0.0.1:{stranger.getsockname()[1]}"
        transport.connect(0, {"b": address}, ["b"])
        say(stranger.accept()[0], b"HTTP/1.1 400 Bad Request\r\n\r\n")
    with network_of(KEYS, port=int(address.rpartition(":")[2])) as other:
        peer = RawPeer(other)
        eventually(lambda: transport.ping() or peer.received, "a ping")


def test_a_flipped_bit_is_not_delivered_and_the_connection_recovers(network: Network) -> None:
    server, address = network.listen(zmq.ROUTER)

    def round_trip() -> list[m.ToHost]:
        line.send(m.Ping())
        for route, _ in drain(server):
            server.send_multipart([route, encode(m.Refusal("intact"))])
        messages = line.receive()
        assert set(messages) <= {m.Refusal("intact")}
        return messages

    with Tap(address) as tap, closing(Connection[m.ToHost](network, tap.address, m.ToHost)) as line:
        eventually(round_trip, "an answer")
        tap.spoil_answer.set()
        eventually(lambda: round_trip() is None or line.dropped(), "the connection to close")
        line.receive()
        eventually(round_trip, "an answer on a new connection")


def _without_the_dcp_reader_s_loads(path: Path) -> str:
    """torch.distributed.checkpoint's format is a pickle. tests/forks/test_dcp.py shows that these uses run no code."""
    source = path.read_text()
    if path == ROOT / "src/unbroken/agent/init_from/dcp/reader.py":
        source = source.replace("import pickle\n", "", 1).replace("torch.load(value, weights_only=True)", "None", 1)
        assert re.findall(r"\bpickle\.(\w+)", source) == ["Unpickler", "UnpicklingError"]
    return source


def test_the_source_has_no_way_to_unpickle() -> None:
    modules = {"pickle", "_pickle", "cloudpickle", "dill", "marshal", "shelve", "joblib"}
    calls = ("torch.load", "jit.load", "numpy.load", "np.load", "_pyobj", "_object", "_object_list")
    for path in (ROOT / "src").rglob("*.py"):
        nodes = list(ast.walk(ast.parse(_without_the_dcp_reader_s_loads(path))))
        imports = [n for n in nodes if isinstance(n, ast.Import | ast.ImportFrom)]
        names = {f"{getattr(n, 'module', '')}.{alias.name}" for n in imports for alias in n.names}
        imported = {part for name in names for part in name.split(".")}
        assert not modules & imported, path
        forbidden = (*calls, ".recv", "Queue", "Pool") if "multiprocessing" in imported else calls
        names |= {ast.unparse(n) for n in nodes if isinstance(n, ast.Attribute)}
        assert not [name for name in names if name.endswith(forbidden) and not name.startswith("safetensors.")], path


# Whole runs.


def process_tree(run: Command) -> list[psutil.Process]:
    host = psutil.Process(run.process.pid)
    return [host, *host.children(recursive=True)]


def long_lived(run: Command) -> list[psutil.Process]:
    """The long-lived processes: all but the spot checkers. A process that was just forked has no role yet."""
    found, fork_servers = [], []
    for process in process_tree(run):
        with suppress(psutil.NoSuchProcess):
            name, forked = process.name(), "fork_server" in " ".join(process.cmdline())
            if name != "ub-checker" and process.status() != psutil.STATUS_ZOMBIE:
                (fork_servers if forked and not name.startswith("ub-") else found).append(process)
    return [*found, min(fork_servers, key=psutil.Process.create_time)]


def open_ports(run: Command) -> list[str]:
    found = []
    for process in process_tree(run):
        with suppress(psutil.NoSuchProcess):
            found += process.net_connections("inet")
    return [f"{c.laddr.ip}:{c.laddr.port}" for c in found if c.status in (psutil.CONN_LISTEN, psutil.CONN_NONE)]


def await_more_steps(run: Command, workers: int = 0) -> None:
    laid_out = run.wait_for("layout", lambda event: len(event["workers"]) >= workers)
    last = max(run.bits(), default=0)
    run.wait_for("step", lambda event: event["step"] > last + 1, since=run.events.index(laid_out))


def assert_undisturbed_and_stop(run: Command, processes: list[psutil.Process], since: int) -> Bits:
    await_more_steps(run)
    assert long_lived(run) == processes
    assert {event["event"] for event in run.events[since:]} <= {"step", "saved"}, run.story()
    run.process.terminate()
    return run.wait(128 + signal.SIGTERM).bits()


def assert_equals_reference(bits: Bits, folder: Path) -> None:
    steps = sets(steps=max(bits), **SMALL)
    assert bits == unbroken("reference", GPT, "--dir", folder, "--json", *steps).bits()


def throw_junk(address: str, held: ExitStack) -> bool:
    """Leaves half of the connections open. False if the port does not accept, like Gloo's once its group has formed."""
    try:
        connect(address, timeout=2).close()
    except TimeoutError:
        return False
    for data in [*attacks.junk(seed=0), *[b""] * 300]:
        for hang_up in (True, False):
            line = held.enter_context(connect(address))
            with suppress(ConnectionError):
                line.sendall(data)
            if hang_up:
                line.close()
    return True


@pytest.mark.parametrize("exchange", ["zeromq", "torch", "torch-grid"])
def test_junk_on_every_port_changes_nothing(tmp_path: Path, exchange: str) -> None:
    flags = ("--workers", 2, "--max-stages", 1, "--exchange", exchange, "--save-every", 5)
    few_files = ("prlimit", "--nofile=256:")  # Idle connections would use up the soft limit.
    with Command("run", GPT, "--dir", tmp_path / "run", "--json", *ENDLESS, *flags, prefix=few_files) as run:
        await_more_steps(run, workers=2)
        warned = any("without encryption" in event["message"] for event in run.all("warning"))
        assert warned == (exchange != "zeromq")
        metrics = run.wait_for("started")["dashboard"] + "metrics"
        fetch(metrics)  # Starts the dashboard's process, which has to outlive the junk too.
        processes, since, ports = long_lived(run), len(run.events), set(open_ports(run))
        assert all(port.startswith("127.0.0.1:") for port in ports), ports
        reached = 0
        for port in ports:
            with ExitStack() as held:
                reached += throw_junk(port, held)
                run.wait_for("saved", since=len(run.events))
        assert reached >= 6, "etcd, the host, the coordinator, the workers and the dashboard have one port each"
        assert b"unbroken_step " in fetch(metrics) and "Traceback" not in run.errors
        bits = assert_undisturbed_and_stop(run, processes, since)
    assert_equals_reference(bits, tmp_path / "reference")


def test_a_wrong_token_cannot_join_and_etcd_cannot_steer(tmp_path: Path) -> None:
    job = (GPT, "--dir", tmp_path / "run", "--json", *ENDLESS)
    with Command("run", *job, env={"UNBROKEN_TOKEN": TOKEN}) as run, ExitStack() as held:
        await_more_steps(run)
        processes, since, address = long_lived(run), len(run.events), run.wait_for("started")["etcd"]
        record, etcd = read_run(open_store(str(tmp_path / "run"))), Etcd(address, PATIENCE, TOKEN)
        assert record is not None
        election = Election(etcd, record.id, keys_of(tmp_path / "run"))
        eventually(lambda: election.look().claim.rank.workers, "the claim to count the workers")
        genuine = election.look().claim
        usurper = msgspec.json.encode(Claim(1 << 62, "127.0.0.1:1"))
        signature = etcd.under(f"/unbroken/{record.id}/")[0].value[:64]
        for forgery in (b"", b"\xff" * 100, signature + usurper, b"0" * 64 + usurper):
            (entry,) = etcd.under(f"/unbroken/{record.id}/")
            assert etcd.swap(entry.key, entry.revision, forgery)
            assert election.look().claim in (None, genuine)
            eventually(lambda: election.look().claim == genuine, "the coordinator to put its claim back")
        intruder = held.enter_context(Command("join", *job, "--etcd", address, env={"UNBROKEN_TOKEN": "guess\udcff"}))
        (complaint,) = intruder.wait(2).errors.splitlines()
        assert "UNBROKEN_TOKEN" in complaint and "guess" not in complaint and intruder.output == ""
        assert_undisturbed_and_stop(run, processes, since)


def test_by_default_neither_etcd_nor_the_dashboard_serves_a_stranger(tmp_path: Path) -> None:
    with Command("run", JOBS / "keepsake.py", "--dir", tmp_path, "--json", "--workers", 1) as run:
        run.wait_for("step")
        etcd, dashboard = (urlsplit(run.all("started")[0][name]) for name in ("etcd", "dashboard"))
        assert b"unbroken_step " in fetch(dashboard.geturl() + "metrics")
        assert not any(dashboard.path.strip("/") in " ".join(process.cmdline()) for process in process_tree(run))
        (server,) = (process for process in process_tree(run) if process.name() == "etcd")
        assert [one.laddr.port for one in server.net_connections() if one.status == "LISTEN"] == [etcd.port]
        guesses = [f"http://{dashboard.netloc}{root}{path}" for root in ("/", "//") for path in ("", "metrics")]
        for url in (*guesses, f"http://{etcd.netloc}/version", f"https://{etcd.netloc}/version"):
            with pytest.raises((OSError, HTTPException)):
                build_opener(ProxyHandler({}), HTTPSHandler(context=ssl._create_unverified_context())).open(url)


def test_a_wrong_token_is_refused_while_the_run_is_between_two_coordinators(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path, size=1) as cluster:
        line = "join", JOBS / "keepsake.py", "--dir", tmp_path / "run", "--json", "--etcd", cluster.endpoints
        store, etcd = open_store(str(tmp_path / "run")), Etcd(cluster.endpoints, PATIENCE)
        with Command(*line, env={"UNBROKEN_TOKEN": TOKEN}) as frozen:
            frozen.wait_for("step")
            eventually(lambda: read_status(store), "a status")
            cluster.restart_empty()
            eventually(lambda: etcd.under("/unbroken/directories/ledgers/"), "the coordinator to put the entry back")
            frozen.signal_all(signal.SIGSTOP)
            eventually(lambda: all("directories" in entry.key for entry in etcd.under("")), "the claim to expire")
            refused = unbroken(*line, status=2, env={"UNBROKEN_TOKEN": "new"})
            assert "UNBROKEN_TOKEN" in refused.errors and not refused.events
        forget = refused.errors.split()[-1].rstrip(".")
        with Command(*line, "--forget-run", forget, env={"UNBROKEN_TOKEN": "new"}) as changed:
            changed.wait_for("step")
            with pytest.raises(StoreError, match="holds no run"):  # As with a late mount.
                Memory(etcd, "new", str(tmp_path / "run"), forget).check(Files())
            assert Memory(etcd, "third", "/run").name_of_other_token(stored_run(store) or "") not in (None, forget)
            changed.process.send_signal(signal.SIGTERM)
            changed.wait(128 + signal.SIGTERM)
        with Command(*line, env={"UNBROKEN_TOKEN": "after a stop, any"}) as resumed:
            resumed.wait_for("step")


def test_a_host_of_one_copy_of_a_run_cannot_connect_to_the_other(tmp_path: Path) -> None:
    job, env = (JOBS / "keepsake.py", "--json"), {"UNBROKEN_TOKEN": TOKEN}
    unbroken("run", *job, "--dir", tmp_path / "run", *sets(steps=1), env=env)
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    with ExitStack() as stack:
        keys, addresses = [], []
        for directory in (tmp_path / "run", tmp_path / "copy"):
            (host := stack.enter_context(Command("run", *job, "--dir", directory, env=env))).wait_for("step")
            etcd = Etcd(host.all("started")[0]["etcd"], PATIENCE, TOKEN)
            election = Election(etcd, stored_run(open_store(str(directory))) or "", keys_of(directory))
            addresses.append(eventually(lambda election=election: election.look().claim, "a claim").address)
            keys.append(keys_of(directory))
        assert [[shakes_hands(own, address) for address in addresses] for own in keys] == [[True, False], [False, True]]


def keys_of(directory: Path) -> Keys:
    store = open_store(str(directory))
    return Keys(TOKEN, stored_run(store), ledger.read(store).launch.id)


def test_the_claim_of_one_launch_does_not_count_in_another(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path, size=1) as cluster:
        etcd = Etcd(cluster.endpoints, PATIENCE)
        elections = [Election(etcd, "run", Keys(TOKEN, "run", launch)) for launch in "ab"]
        assert all(election.take(Claim(1, "address"), 0, 0) for election in elections)
        first, second = etcd.under("")
        assert etcd.swap(first.key, first.revision, second.value) and etcd.swap(
            second.key, second.revision, first.value
        )
        assert [election.look().claim for election in elections] == [None, None]


def shakes_hands(keys: Keys, address: str) -> bool:
    with network_of(keys) as network, closing(network.dialler(zmq.DEALER)) as dealer:
        ends = zmq.EVENT_HANDSHAKE_SUCCEEDED | zmq.EVENT_DISCONNECTED
        with closing(dealer.get_monitor_socket(ends)) as monitor:
            dealer.connect(f"tcp://{address}")
            return bool(parse_monitor_message(received(monitor))["event"] == zmq.EVENT_HANDSHAKE_SUCCEEDED)


WATCHED_JOB = """
import os, runpy, sys
def forbid(event, arguments):
    if event == "pickle.find_class":
        print("UNPICKLED", arguments, file=sys.stderr)
sys.addaudithook(forbid)
assert "UNBROKEN_TOKEN" not in os.environ
job = runpy.run_path({path})["job"]
"""


def test_a_run_on_s3_leaks_no_secret_and_unpickles_nothing(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "job.py").write_text(WATCHED_JOB.format(path=json.dumps(str(GPT))))
    with S3Server(tmp_path / "s3") as s3:
        for name, value in (s3.env | {"UNBROKEN_TOKEN": TOKEN}).items():
            monkeypatch.setenv(name, value)
        words = ("run", tmp_path / "job.py", "--dir", s3.location("run"), "--json", *ENDLESS, "--save-every", 2)
        with Command(*words, "--workers", 2, "--stages", 2, "--tensorboard") as run:
            run.wait_for("saved")
            os.kill(run.all("layout")[-1]["workers"][0]["pid"], signal.SIGKILL)
            run.wait_for("step", since=run.events.index(run.wait_for("restored", lambda event: event["step"] > 0)))
            public = [fetch(run.wait_for("started")["dashboard"] + path) for path in ("view.json", "metrics")]
            public += [" ".join(process.cmdline()).encode() for process in process_tree(run)]
            public += [
                e.key.encode() + e.value for e in Etcd(run.wait_for("started")["etcd"], PATIENCE, TOKEN).under("")
            ]
            run.process.terminate()
            run.wait(128 + signal.SIGTERM)
        store = open_store(s3.location("run"))
        public += [path.encode() + (store.get(path) or b"") for path in store.list("")]
        refused = unbroken("history", s3.location("run"), status=None, env={"AWS_SECRET_ACCESS_KEY": TOKEN})
        assert refused.process.returncode != 0
    text = b"".join(public) + (run.output + run.errors + refused.output + refused.errors).encode()
    for secret in (TOKEN, s3.env["AWS_ACCESS_KEY_ID"], s3.env["AWS_SECRET_ACCESS_KEY"], "UNPICKLED"):
        assert secret.encode() not in text
