"""A starting host joins the live launch only with a proof, and makes a new one only if the last shows no life."""

import shutil
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, nullcontext
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import structs

from tests.support.harness import PATIENCE
from tests.support.launches import RUN, STEPS, TOKEN, StandInCoordinator, enter, host_of, memory_of
from tests.support.loopback import RawPeer, network_of
from tests.support.servers import EtcdCluster, eventually
from unbroken.agent.host import Host, retry_until_available
from unbroken.agent.joining import beacon, launch_search
from unbroken.agent.joining.beacon import Beacon
from unbroken.agent.joining.launch_search import Glimpse, LaunchSearch, Outcome
from unbroken.agent.processes.worker_processes import machine_name
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import End, GoBack, Keep
from unbroken.checkpoint.one_reading import OneReadingStore
from unbroken.checkpoint.records.run import Status, write_status
from unbroken.checkpoint.store import StoreError, borrowed, open_store
from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.knocking import knock
from unbroken.comm.shared_flags import shared_flags
from unbroken.comm.sockets import Keys
from unbroken.errors import Refused, Superseded
from unbroken.events import Failed, Started

PREFLIGHT_SECONDS = 4.0


class Watcher:
    """A host's search, on a clock that the test advances. Each look takes one second on it."""

    def __init__(self, host: Host, monkeypatch: pytest.MonkeyPatch, steps: int = STEPS) -> None:
        self.now, self.warnings = 0.0, host.feed.warnings
        monkeypatch.setattr(launch_search, "time", SimpleNamespace(monotonic=lambda: self.now, sleep=lambda _: None))
        monkeypatch.setattr(launch_search, "_LONGEST_LOOK", 0.02)
        launch, flags = ledger.read(host.store).launch, shared_flags(host.settings, steps)
        glimpse, self.now = Glimpse.take(host.store), PREFLIGHT_SECONDS
        self.search = LaunchSearch(host, RUN, launch, flags, memory_of(host), glimpse)

    def close(self) -> None:
        self.search.close()

    def look_for(self, seconds: float, each_time: Callable[[], object] = lambda: None) -> Outcome:
        """The first outcome other than a wait, or the last."""
        end = self.now + seconds
        while (outcome := self._look()) is Outcome.WAIT and self.now < end:
            self.now += 1
            each_time()
        return outcome

    def await_answer(self) -> Outcome:
        """The clock stands still meanwhile."""
        end = time.monotonic() + PATIENCE
        while (outcome := self._look()) is Outcome.WAIT:
            assert time.monotonic() < end
        return outcome

    def _look(self) -> Outcome:
        self.is_cut_off = (outcome := self.search.look()) is Outcome.CUT_OFF
        return Outcome.WAIT if self.is_cut_off else outcome


Watch = Callable[..., Watcher]


@pytest.fixture
def founder(run_dir: Path, empty_etcd: Etcd) -> Host:
    return host_of(run_dir, empty_etcd.endpoints)


@pytest.fixture
def live(founder: Host) -> Iterator[StandInCoordinator]:
    with StandInCoordinator(founder, enter(founder)) as coordinator:
        yield coordinator


@pytest.fixture
def watch(run_dir: Path, empty_etcd: Etcd, monkeypatch: pytest.MonkeyPatch) -> Iterator[Watch]:
    def start(*words: object, directory: Path = run_dir, etcd: str = empty_etcd.endpoints, **more: object) -> Watcher:
        steps = more.pop("steps", STEPS)
        return stack.enter_context(closing(Watcher(host_of(directory, etcd, *words, **more), monkeypatch, steps)))

    with ExitStack() as stack:
        yield start


def freeze(coordinator: StandInCoordinator) -> None:
    coordinator.answers = coordinator.writes = False
    coordinator.lose_claim()


def beacon_of(coordinator: StandInCoordinator) -> Callable[[], None]:
    """That of a host that has lost this coordinator."""
    return Beacon(coordinator.store, ledger.read(coordinator.store).launch.id).signal


def copy_of(run_dir: Path) -> Path:
    return shutil.copytree(run_dir, run_dir.with_name("copy"), ignore=shutil.ignore_patterns(".*"))


# Joining.


def test_hosts_that_start_together_make_one_launch_and_leave_no_file_behind(run_dir: Path, empty_etcd: Etcd) -> None:
    hosts, go = [host_of(run_dir, empty_etcd.endpoints, "--deadline", 60) for _ in range(24)], threading.Barrier(24)

    def start(host: Host) -> str:
        go.wait()
        if not (membership := enter(host)).door:
            stack.enter_context(StandInCoordinator(host, membership))
        return membership.credentials.launch

    with ExitStack() as stack, ThreadPoolExecutor(len(hosts)) as threads:
        assert len(set(threads.map(start, hosts))) == 1
    assert hosts[0].store.list("ledger") == ["ledger/000000001.json", "ledger/snapshot.json"]


def test_a_host_joins_by_another_path_and_another_name_of_etcd(
    live: StandInCoordinator, run_dir: Path, empty_etcd: Etcd
) -> None:
    (link := run_dir.with_name("link")).symlink_to(run_dir)
    membership = enter(host_of(link, empty_etcd.endpoints.replace("127.0.0.1", "localhost")))
    assert membership.door == live.address and membership.state.head.number == 1


def test_it_joins_a_coordinator_whose_claim_has_lapsed(live: StandInCoordinator, watch: Watch) -> None:
    live.lose_claim()
    assert watch().await_answer() is Outcome.JOIN


def test_it_joins_through_a_cache_that_shows_nothing_new(
    live: StandInCoordinator, founder: Host, run_dir: Path
) -> None:
    """Its own writes reach the server, and that is all that the proof needs."""
    real, cache = open_store(str(run_dir)), open_store(str(copy_of(run_dir)))
    Ledger(real).append(Keep(4))
    live.keep_memory()
    host = host_of(run_dir.with_name("copy"), founder.settings.etcd)
    host.store = OneReadingStore(Mock(wraps=cache, create=real.create, delete=real.delete))
    memory_of(host).check(host.store, may_join=True)
    assert enter(host).door == live.address


def test_another_member_looks_if_the_coordinator_lacks_the_store(
    live: StandInCoordinator, founder: Host, watch: Watch
) -> None:
    live.store = Mock(**{f"{call}.side_effect": StoreError("It is away.") for call in ("get", "put")})
    watcher = watch()
    eventually(lambda: watcher.look_for(1) is Outcome.WAIT and "cannot read" in str(watcher.warnings), "the warning")
    live.lend = lambda request: borrowed.serve(founder.store, request)
    assert watcher.await_answer() is Outcome.JOIN


def test_one_port_is_enough_to_join(live: StandInCoordinator, run_dir: Path, empty_etcd: Etcd) -> None:
    with socket.create_server(("127.0.0.1", 0)) as free:
        ports = "{0}-{0}".format(free.getsockname()[1])
    assert enter(host_of(run_dir, empty_etcd.endpoints, "--workers", 0, "--ports", ports)).door == live.address


def test_a_host_that_can_only_call_out_stays_out_until_its_firewall_is_mended(
    live: StandInCoordinator, watch: Watch, monkeypatch: pytest.MonkeyPatch
) -> None:
    watcher = watch("--workers", 64)
    with monkeypatch.context() as firewall:
        firewall.setattr("unbroken.coordinator.proofs.knock", lambda *_: None)
        eventually(
            lambda: watcher.look_for(1) is Outcome.WAIT and "cannot connect" in str(watcher.warnings), "a warning"
        )
        assert watcher.look_for(40) is Outcome.WAIT and watcher.is_cut_off
    assert watcher.await_answer() is Outcome.JOIN


# Hosts that do not fit.


@pytest.mark.parametrize("sign", ["answer", "status", "election", "beacon"])
@pytest.mark.parametrize("difference", ["--deadline 6", "--exchange torch", "steps is 9"])
def test_any_sign_of_life_refuses_other_flags_however_many_workers_they_bring(
    live: StandInCoordinator, watch: Watch, difference: str, sign: str
) -> None:
    freeze(live)
    is_flag = difference.startswith("--")
    watcher = watch("--workers", 64, *difference.split() * is_flag, steps=STEPS if is_flag else 8)
    assert watcher.look_for(8) is Outcome.WAIT
    live.answers = sign == "answer"
    {"answer": lambda: None, "status": live.write_status, "election": live.claim, "beacon": beacon_of(live)}[sign]()
    with pytest.raises(Refused, match=difference):
        watcher.await_answer()


@pytest.mark.parametrize("worker", ["runs", "is frozen", "is another launch's"])
def test_so_does_a_worker_whose_agent_is_frozen(live: StandInCoordinator, watch: Watch, worker: str) -> None:
    freeze(live)
    launch = ledger.read(live.store).launch.id if worker == "runs" else "another"
    with network_of(Keys(TOKEN, RUN, launch)) as network, socket.create_server(("127.0.0.1", 0)) as frozen:
        address = RawPeer(network).address
        live.addresses = (f"127.0.0.1:{frozen.getsockname()[1]}" if worker == "is frozen" else address, "malformed")
        live.write_status()
        with pytest.raises(Refused, match="steps is 9") if worker == "runs" else nullcontext():
            assert watch(steps=8).look_for(12) is Outcome.LAUNCH


def test_a_host_of_another_version_is_refused(founder: Host, watch: Watch, monkeypatch: pytest.MonkeyPatch) -> None:
    with StandInCoordinator(founder, enter(founder)):
        monkeypatch.setattr("unbroken.comm.shared_flags.PROTOCOL", 999)
        with pytest.raises(Refused, match="protocol 999"):
            watch().await_answer()


def test_a_live_run_that_has_no_ledger_is_left_alone(founder: Host, watch: Watch) -> None:
    def write() -> None:
        address = f"127.0.0.1:{port.getsockname()[1]}"
        write_status(founder.store, Status(time.time(), "training", "", 1, 9, None, 0, None, {}, {}, "", address, ""))

    with socket.create_server(("127.0.0.1", 0)) as port, pytest.raises(Refused, match="Another version"):
        write()
        watch().look_for(3, write)


@pytest.mark.parametrize("firewall", ["drops", "rejects"])
@pytest.mark.parametrize("writes", [False, True])
def test_a_host_that_cannot_reach_a_live_launch_never_replaces_it(
    live: StandInCoordinator, watch: Watch, firewall: str, writes: bool
) -> None:
    """Nor does it join, so it cannot win a failover either."""
    freeze(live)
    live.address = live.address if firewall == "drops" else "127.0.0.2:1"
    live.claim()
    watcher = watch("--workers", 64)
    assert watcher.look_for(40, live.write_status if writes else lambda: None) is Outcome.WAIT
    assert "cannot reach the coordinator" in watcher.warnings[-1] and watcher.is_cut_off
    live.lose_claim()
    assert watcher.look_for(8) is Outcome.WAIT


@pytest.mark.parametrize("launch_is", ["paused", "without etcd", "without etcd and a coordinator"])
def test_it_joins_in_the_end_if_that_launch_writes_to_its_store_but_cannot_go_on(
    live: StandInCoordinator, watch: Watch, launch_is: str
) -> None:
    """Or a first host behind a firewall, or a last one that is cut off, would keep the whole cluster waiting."""
    freeze(live)
    live.address = "127.0.0.2:1"
    live.write_status()
    if launch_is == "paused":
        live.claim(weak=True)
    watcher, write = watch(), beacon_of(live) if "coordinator" in launch_is else live.write_status
    write()  # During the preflight.
    assert watcher.look_for(9, write) is Outcome.WAIT
    answer = Beacon(live.store, ledger.read(live.store).launch.id).answer
    assert watcher.look_for(3, write if "coordinator" in launch_is else answer) is Outcome.JOIN


def test_it_does_not_if_its_store_is_a_copy_that_is_kept_in_sync(
    live: StandInCoordinator, watch: Watch, run_dir: Path
) -> None:
    def signal_and_sync() -> None:
        signal()
        shutil.copytree(run_dir, copy, dirs_exist_ok=True, ignore=shutil.ignore_patterns(".*"))

    freeze(live)
    live.address = "127.0.0.2:1"
    live.write_status()
    copy, signal = copy_of(run_dir), beacon_of(live)
    watcher = watch(directory=copy)
    signal_and_sync()  # During the preflight.
    assert watcher.look_for(40, signal_and_sync) is Outcome.WAIT


def test_of_many_hosts_without_a_coordinator_few_write_and_any_one_is_enough(live: StandInCoordinator) -> None:
    live.writes, launch = False, ledger.read(live.store).launch.id
    store = Mock(wraps=live.store)
    hosts = [Beacon(store, launch) for _ in range(100)]
    for host in 3 * hosts:
        host.signal()
    assert store.put.call_count == 3
    for _ in range(2):
        hosts[-1].signal()
    assert store.put.call_count == 5


def test_a_first_host_that_is_slow_to_elect_a_coordinator_is_not_superseded(
    founder: Host, watch: Watch, monkeypatch: pytest.MonkeyPatch
) -> None:
    def await_a_signal() -> None:
        last = beacon.read(founder.store, launch)
        eventually(lambda: beacon.read(founder.store, launch) != last, "the beacon")

    monkeypatch.setattr(beacon, "_SECONDS", 0.01)
    launch = (membership := enter(founder)).credentials.launch
    with membership.beacon.signalling():
        assert watch().look_for(30, await_a_signal) is Outcome.JOIN


def test_two_tokens_that_start_together_do_not_make_two_launches(founder: Host, watch: Watch) -> None:
    enter(founder)
    with pytest.raises(Refused, match="UNBROKEN_TOKEN"):
        watch(token="another").look_for(30)


def test_a_second_cluster_stays_out_even_while_the_first_fails_over(
    live: StandInCoordinator, watch: Watch, tmp_path: Path
) -> None:
    with EtcdCluster(tmp_path / "other", size=1) as other:
        watcher = watch(etcd=other.endpoints)
        with pytest.raises(StoreError, match="give this host that --etcd"):
            watcher.await_answer()
        freeze(live)
        watcher.now += 8
        with pytest.raises(StoreError, match="give this host that --etcd"):
            watcher.search.look()


# Copies.


@pytest.mark.parametrize("has_claim", [True, False])
def test_a_copy_that_lacks_nothing_is_kept_out(
    live: StandInCoordinator, run_dir: Path, watch: Watch, has_claim: bool
) -> None:
    live.writes = False
    if not has_claim:
        live.lose_claim()
    with pytest.raises(StoreError, match=r"mounted.*another etcd"):
        watch(directory=copy_of(run_dir)).await_answer()


def test_it_is_let_in_once_the_mount_has_covered_it(live: StandInCoordinator, run_dir: Path, watch: Watch) -> None:
    (mount := run_dir.with_name("mount")).symlink_to(copy_of(run_dir))
    with pytest.raises(StoreError, match="mounted"):
        (watcher := watch(directory=mount)).await_answer()
    mount.unlink()
    mount.symlink_to(run_dir)
    assert retry_until_available(watcher.await_answer, PATIENCE, print) is Outcome.JOIN


@pytest.mark.parametrize("etcd_is", ["its own", "a forgery of the original's"])
def test_a_copy_never_gets_the_original_s_keys(
    live: StandInCoordinator, founder: Host, run_dir: Path, tmp_path: Path, watch: Watch, etcd_is: str
) -> None:
    copy, original = copy_of(run_dir), ledger.read(founder.store).launch
    with EtcdCluster(tmp_path / "other", size=1) as other:
        if etcd_is == "its own":
            assert enter(host_of(copy, other.endpoints)).credentials.launch != original.id
        else:
            for entry in founder.etcd.under(""):
                Etcd(other.endpoints, PATIENCE).swap(entry.key, 0, entry.value)
            with pytest.raises(StoreError, match="another directory"):
                watch(directory=copy, etcd=other.endpoints).await_answer()
    assert ledger.read(founder.store).launch == original


def test_a_copy_whose_original_has_no_coordinator_takes_nothing_from_it(
    live: StandInCoordinator, founder: Host, run_dir: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(launch_search, "_FROZEN_SECONDS", 0)
    freeze(live)
    original = ledger.read(founder.store).launch.id
    assert enter(host_of(copy_of(run_dir), founder.settings.etcd, "--deadline", 0.1)).credentials.launch != original
    Ledger(founder.store, original).append(Keep(4))
    live.keep_memory()
    assert memory_of(founder).of_run(RUN).launch == original


# Restarts.


@pytest.mark.parametrize(
    ("left", "seconds"),
    [
        ("stopped", 0),
        ("killed", 0),
        ("killed elsewhere", 0),
        ("killed just now", 0),
        ("unplugged", 6),
        ("one worker", 11),
        ("no status", 11),
    ],
)
def test_a_restart_waits_only_as_long_as_the_last_launch_may_be_alive(
    founder: Host, watch: Watch, left: str, seconds: int
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as worker:
        with StandInCoordinator(founder, enter(founder)) as last:
            if left != "killed just now":
                last.lose_claim()
        others = {
            "killed elsewhere": "127.0.0.2:1",
            "unplugged": "a host that is gone",
            "one worker": f"127.0.0.1:{worker.getsockname()[1]}",
        }
        last.addresses = (*["127.0.0.1:1"] * 300, others.get(left, "127.0.0.1:1"))
        last.write_status("stopped" if left == "stopped" else "training")
        if left == "no status":
            founder.store.delete("status.json")
        watcher = watch(steps=STEPS + 1)
        assert (watcher.look_for(30), watcher.now - PREFLIGHT_SECONDS) == (Outcome.LAUNCH, seconds)


@pytest.mark.parametrize("was_seen_alive", [False, True])
@pytest.mark.parametrize(("flags", "seconds"), [((), 60), (("--from-save", 0), 10)])
def test_a_frozen_launch_gets_twelve_deadlines_if_its_unsaved_steps_are_wanted(
    live: StandInCoordinator, watch: Watch, flags: tuple[object, ...], seconds: int, was_seen_alive: bool
) -> None:
    live.step = 5
    freeze(live)
    live.write_status()
    watcher = watch(*flags)
    if was_seen_alive:
        watcher.look_for(1, live.write_status)
    assert watcher.look_for(seconds - 1) is Outcome.WAIT
    assert watcher.look_for(20) is Outcome.LAUNCH


def test_no_starting_host_s_port_is_taken_for_a_frozen_launch(founder: Host, watch: Watch) -> None:
    with StandInCoordinator(founder, enter(founder)) as killed:
        killed.step = 5
    killed.write_status()
    killed.lose_claim()
    ports = "{0}-{0}".format(killed.address.rpartition(":")[2])
    for watcher in (watch("--workers", 0, "--ports", ports), watch()):
        assert watcher.look_for(15) is Outcome.LAUNCH


def test_a_host_with_other_rates_cannot_take_a_live_run_back(live: StandInCoordinator, founder: Host) -> None:
    with pytest.raises(Refused, match="the learning rate of step 1 "):
        enter(host_of(Path(founder.settings.directory), founder.settings.etcd, "--from-save", 0), rate=2)
    assert ledger.read(live.store).timeline == 0


def test_the_first_host_with_workers_chooses_the_metrics(run_dir: Path, empty_etcd: Etcd) -> None:
    host = partial(host_of, run_dir, empty_etcd.endpoints)
    with StandInCoordinator(first := host("--workers", 0), enter(first)):
        assert enter(host(), metrics="new").door and enter(host("--workers", 0), metrics="old").door
        with pytest.raises(Refused, match="other metrics"):
            enter(host(), metrics="old")


def test_so_does_a_paused_one_that_the_host_cannot_reach(live: StandInCoordinator, watch: Watch) -> None:
    freeze(live)
    live.address, live.step = "127.0.0.2:1", 5
    live.write_status()
    live.claim(weak=True)
    watcher = watch("--workers", 64)
    assert watcher.look_for(59, live.write_status) is Outcome.WAIT
    assert watcher.look_for(3, Beacon(live.store, ledger.read(live.store).launch.id).answer) is Outcome.JOIN


def test_only_a_new_launch_brings_other_rates_whatever_the_clocks_say(
    founder: Host, run_dir: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with StandInCoordinator(founder, enter(founder)) as last, monkeypatch.context() as ahead:
        last.writes = False
        ahead.setattr(time, "time", lambda: 1e10)
        with pytest.raises(Refused, match="the learning rate of step 1 "):
            enter(host_of(run_dir, founder.settings.etcd), rate=2)
        assert enter(host_of(run_dir, founder.settings.etcd)).door
    last.lose_claim()
    with StandInCoordinator(founder, enter(founder, rate=2)):
        assert enter(host_of(run_dir, founder.settings.etcd), rate=2).door


@pytest.mark.parametrize("run_is", ["live", "killed", "stopped"])
def test_a_restarted_host_does_not_undo_what_a_later_one_was_told_to_keep(
    run_dir: Path, empty_etcd: Etcd, run_is: str
) -> None:
    def host(saves: int, every: int) -> Host:
        return host_of(run_dir, empty_etcd.endpoints, "--keep-saves", saves, "--keep-every", every)

    with ExitStack() as stack:
        last = stack.enter_context(StandInCoordinator(first := host(4, 50), enter(first)))
        enter(host(20, 10))
        if run_is != "live":
            stack.close()
            last.lose_claim()
            last.write_status("stopped" if run_is == "stopped" else "training")
        enter(restarted := host(4, 50))
    state, warnings = ledger.read(first.store), [warning.split()[0] for warning in restarted.held_warnings]
    if run_is == "stopped":
        assert (state.keep, state.keep_every, state.spent_flags, warnings) == (Keep(4), 50, (), [])
    else:
        assert (state.keep, state.keep_every, warnings) == (Keep(20), 10, ["--keep-saves", "--keep-every"])


def test_a_stop_is_not_the_end_while_other_hosts_wait_for_etcd(live: StandInCoordinator, watch: Watch) -> None:
    freeze(live)
    live.write_status("stopped")
    watcher, signal = watch(), beacon_of(live)
    signal()
    assert watcher.look_for(6, signal) is Outcome.WAIT
    assert watcher.look_for(3) is Outcome.LAUNCH


def test_a_restart_after_a_failure_does_not_join_a_host_that_has_missed_it(
    live: StandInCoordinator, watch: Watch
) -> None:
    Ledger(live.store).append(End("failed", time.time(), 0, 5, STEPS, 0, failure=Failed(time.time(), "It failed.", 1)))
    assert watch().look_for(0) is Outcome.LAUNCH


def test_a_machine_that_was_barred_during_its_start_stays_out(founder: Host) -> None:
    start = Started(0, None, 0, None, STEPS, True, timeline=1, retracts_from=1)
    Ledger(founder.store).append(GoBack(start, barred=machine_name(socket.gethostname()), why="It erred."))
    with pytest.raises(Refused, match="It erred"):
        enter(founder)


def test_a_bar_follows_the_name_that_machine_gives(founder: Host) -> None:
    start = Started(0, None, 0, None, STEPS, True, timeline=1, retracts_from=1)
    Ledger(founder.store).append(GoBack(start, barred="node-7", why="It erred."))
    founder.settings = structs.replace(founder.settings, machine="node-7")
    with pytest.raises(Refused, match="It erred"):
        enter(founder)


def test_a_start_that_is_refused_changes_nothing(run_dir: Path, empty_etcd: Etcd) -> None:
    host = host_of(run_dir, empty_etcd.endpoints, "--keep-saves", 3, "--from-save", 7)
    with pytest.raises(Refused, match="no such checkpoint"):
        enter(host)
    assert host.store.list("") == ["run.json"]


def test_an_outage_of_etcd_does_not_count_as_silence(
    live: StandInCoordinator, watch: Watch, monkeypatch: pytest.MonkeyPatch
) -> None:
    freeze(live)
    watcher = watch()
    assert watcher.look_for(8) is Outcome.WAIT
    with monkeypatch.context() as outage, pytest.raises(EtcdAway):
        outage.setattr(Etcd, "get", Mock(side_effect=EtcdAway))
        watcher.search.look()
    watcher.now += 60
    assert watcher.look_for(8) is Outcome.WAIT


def test_a_launch_that_was_frozen_for_longer_can_never_write_again(
    live: StandInCoordinator, founder: Host, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(launch_search, "_FROZEN_SECONDS", 0)
    freeze(live)
    frozen = Ledger(founder.store, ledger.read(founder.store).launch.id)
    enter(host_of(Path(founder.settings.directory), founder.settings.etcd, "--deadline", 0.1))
    with pytest.raises(Superseded):
        frozen.append(Keep(4))


def test_a_host_that_cannot_reach_itself_may_join_a_launch_but_never_makes_or_leads_one(
    founder: Host, run_dir: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    line = run_dir, founder.settings.etcd, "--advertise", "127.0.0.2"  # It listens on 127.0.0.1 only.
    monkeypatch.setattr("unbroken.coordinator.proofs.knock", lambda to, _: knock(to.replace(".2:", ".1:")))  # As NAT.
    with pytest.raises(Refused, match=r"cannot reach itself at 127\.0\.0\.2"):
        enter(host_of(*line, "--deadline", 0.1))
    assert ledger.read(founder.store).launch is None
    with StandInCoordinator(founder, own := enter(founder)):
        assert own.may_stand and not enter(host := host_of(*line)).may_stand and "--advertise" in host.held_warnings[0]
