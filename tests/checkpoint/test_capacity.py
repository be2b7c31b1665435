"""A store needs room for only four checkpoints, and making room never harms a committed one."""

import itertools
import os
import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from tests.simulation.store import Files
from tests.support import checkpoint_runs
from tests.support.checkpoint_runs import assert_exact, last, start
from tests.support.fault_trial import Trial, boss, oldest, settled
from tests.support.harness import Command
from tests.support.servers import S3Server, eventually
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import GoBack
from unbroken.checkpoint.manifest import Manifest, folder, manifest_path, shard_prefix
from unbroken.checkpoint.store import Store, open_store
from unbroken.comm.messages import SequenceNumber, Shard, first_generation, first_term
from unbroken.comm.settings import KEPT
from unbroken.events import Started
from unbroken.numerics.digests import digest

OLD, NEW, NEWER = (SequenceNumber(first_generation(term, 0) + 1, 5) for term in (1, 2, 3))
BACK_TO_0 = Started(0, "", 0, None, 10, from_save=True, timeline=1)
AFTERWARDS = SequenceNumber(first_generation(first_term(1) + 1, 0) + 1, 5)


def written(store: Store, step: int, seq: SequenceNumber) -> Manifest:
    shards = tuple(Shard(f"{shard_prefix(step, seq)}{w}-0.safetensors", 1, digest(b"x"), {}) for w in "ab")
    for shard in shards:
        store.put(shard.path, b"x")
    return Manifest(step, {}, shards, {})


def commit(store: Store, manifest: Manifest, seq: SequenceNumber, keep: int = 10**6) -> int:
    """Returns the newest saved step. By default it prunes nothing."""
    return attempts.commit(Ledger(store), manifest, seq, attempts.Retention(keep)).newest


def clean_up(store: Store, current: SequenceNumber, keep: int = KEPT) -> None:
    attempts.clean_up(Ledger(store), current, attempts.Retention(keep))


def folders(store: Store) -> set[str]:
    return {path.rpartition("/")[0] for path in store.list("saves") if path.endswith(".safetensors")}


class Stalled(Exception):
    pass


class Client:
    """A store client that stalls between two requests. To continue, it reruns its work with the answers so far."""

    def __init__(self, files: Files, work: Callable[[Any], int | None]) -> None:
        self._files, self._work, self._answers = files, work, list[Any]()
        self.result: int | None = None

    def go(self, requests: int = 1000) -> None:
        self._asked, self._limit = 0, len(self._answers) + requests
        with suppress(Stalled):
            self.result = self._work(self)

    def __getattr__(self, method: str) -> Callable[..., Any]:
        def ask(*arguments: Any) -> Any:
            if self._asked == self._limit:
                raise Stalled
            if self._asked == len(self._answers):
                self._answers.append(getattr(self._files, method)(*arguments))
            self._asked += 1
            return self._answers[self._asked - 1]

        return ask


def race(stalls: tuple[int, ...]) -> bool:
    """A coordinator commits while two successors clean up, and each stalls once. True if it may report `saved`."""
    files = Files()
    commit(files, written(files, 1, SequenceNumber(OLD.generation, 2)), SequenceNumber(OLD.generation, 2))
    committer = Client(files, partial(commit, manifest=written(files, 2, OLD), seq=OLD))
    first, second = (Client(files, partial(clean_up, current=seq)) for seq in (NEW, NEWER))
    files.changed = lambda _: catalog.newest_checkpoint(files)  # It raises if a power loss now would leave damage.
    for client, requests in zip((committer, first, committer, second), stalls, strict=True):
        client.go(requests)
    for client in (first, committer, second):
        client.go()
    assert folders(files) == {folder(1), folder(committer.result or 1)} == set(map(folder, catalog.saved_steps(files)))
    return committer.result == 2


def test_an_attempt_is_committed_although_lost_coordinators_have_left_other_manifests_for_it() -> None:
    """Each adopted it, and listed the same contents in its own order."""
    ledger = Ledger(files := Files())
    manifest, state = written(files, 10, OLD), ledger.update(lambda _: ())
    *lost, last_one = (replace(manifest, aliases=dict.fromkeys(order, "")) for order in ("abc", "bca", "cab"))
    for other in lost:
        attempts._write_manifest(ledger, state, other, OLD)
    assert commit(files, last_one, OLD) == 10 and list(catalog.read_manifest(files, 10).aliases) == list("cab")


def test_a_checkpoint_is_committed_or_removed_and_never_both() -> None:
    """A commit takes 13 requests and a clean-up 17, so the first three stalls come at every point."""
    assert set(map(race, itertools.product(range(14), range(18), range(14), (0, 7, 1000)))) == {True, False}


@pytest.mark.parametrize("successor_checkpoints", [(), (2,), (3, 4, 5, 6)])
def test_shards_that_a_successor_removes_are_never_reported_as_lost(successor_checkpoints: tuple[int, ...]) -> None:
    def successor(store: Store) -> None:
        for step in successor_checkpoints:
            commit(store, written(store, step, NEW), NEW)
        clean_up(store, NEWER)

    def check(store: Store, manifest: Manifest) -> None:
        attempts.check_shards_visible(Ledger(store), manifest, OLD)

    for before, looks in itertools.product(range(110), range(7)):
        files = Files()
        Ledger(files).append()
        ours = Client(files, partial(check, manifest=written(files, 2, OLD)))
        (theirs := Client(files, successor)).go(before)
        ours.go(looks)
        theirs.go()
        ours.go()


def test_a_checkpoint_that_was_set_aside_makes_room_once_its_step_is_saved_again() -> None:
    commit(files := Files(), written(files, 2, OLD), OLD)
    Ledger(files).append(GoBack(BACK_TO_0))
    clean_up(files, AFTERWARDS)
    assert catalog.saved_steps(files) == [] and catalog.read_manifest(files, 2) and folders(files)
    commit(files, again := written(files, 2, AFTERWARDS), AFTERWARDS)
    clean_up(files, AFTERWARDS)
    own = catalog.read_manifest(files, 2)
    assert set(files.list("saves")) == {own.path, manifest_path(2), *(shard.path for shard in again.shards)}
    assert files.get(manifest_path(2)) == own.encode() and own.path != manifest_path(2)


def test_from_save_does_not_let_a_coordinator_that_wakes_commit_an_aborted_attempt() -> None:
    files = Files()
    manifest = written(files, 2, OLD)
    clean_up(files, NEW)
    Ledger(files).append(GoBack(BACK_TO_0))
    commit(files, manifest, OLD)
    assert catalog.saved_steps(files) == []


def test_an_aborted_checkpoint_leaves_no_shards_behind() -> None:
    files = Files()
    wanted = [shard.path for seq in (NEW, NEWER) for shard in written(files, 3, seq).shards]
    for _ in ("prompt", "slow"):
        written(files, 3, SequenceNumber(NEW.generation, NEW.number - 1))
        clean_up(files, NEW)
        assert files.list("saves") == wanted


@contextmanager
def throttled_proxy(endpoint: str, rate: float) -> Iterator[str]:
    """The URL of a proxy to the server, on which all requests share `rate` bytes a second."""
    one_at_a_time = threading.Lock()

    def pump(source: socket.socket, target: socket.socket, slow: bool) -> None:
        with source, suppress(OSError):
            while data := source.recv(1 << 13):
                if slow:
                    with one_at_a_time:
                        time.sleep(len(data) / rate)
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def serve() -> None:
        host, _, port = endpoint.partition(":")
        with suppress(OSError):
            while True:
                client, server = listener.accept()[0], socket.create_connection((host, int(port)))
                for ends in ((client, server, True), (server, client, False)):
                    threading.Thread(target=pump, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_four_are_enough_on_a_slow_store_whose_writers_and_coordinators_die(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def look() -> set[str]:
        found = folders(store)
        assert len(found) <= KEPT + 1, found
        return found

    def saved_anew(command: Command) -> None:
        reached = last(command, "step")
        eventually(lambda: look() and last(command, "saved") > reached, "a checkpoint of a later step")

    def kill_during_a_checkpoint(victim: int, writer: int) -> None:
        """The writer is held between its upload and its report of that, so no manifest can come before the kill."""
        killed = tmp_path / f"killed {victim}"
        trap = trial.arm("saving", "await a file", str(killed), only=writer)
        eventually(lambda: look() and trap.firings(), "a checkpoint that is under way")
        assert store.get(f"{max(look())}/manifest.json") is None
        os.kill(victim, signal.SIGKILL)
        killed.touch()

    (trial := Trial(tmp_path)).hurry()
    with S3Server(tmp_path / "s3") as s3, throttled_proxy(s3.endpoint, 5e6 / 8) as slow:
        s3.use(monkeypatch)
        store, place, job = open_store(s3.location("run")), s3.location("run"), {"ballast": 80_000}
        store.list("saves")  # It connects now, and so bypasses the proxy.
        monkeypatch.setenv("AWS_ENDPOINT_URL", slow)
        with monkeypatch.context() as patch:
            patch.setenv("TRAPS", trial.environment["TRAPS"])
            command = start(place, "--workers", 4, "--max-stages", 1, "--save-every", 2, **job)
        with command:
            eventually(lambda: len(look()) > KEPT, "the store to fill")
            for victim in (oldest, boss):
                layout = settled(command, 4)
                kill_during_a_checkpoint(victim(layout), writer=oldest(layout))
                saved_anew(command)
                saved_anew(command)
            command.process.terminate()
            command.wait(128 + signal.SIGTERM)
        s3.use(monkeypatch)
        assert len(look()) == KEPT
        assert_exact(place, tmp_path, command, **job)


def test_checkpoints_go_on_in_a_store_that_refuses_deletes(tmp_path: Path) -> None:
    """A dead attempt's shard is in a read-only folder. Root must give up its right to delete that."""
    directory, env = tmp_path / "run", checkpoint_runs.UNHURRIED | {"UNBROKEN_TOKEN": "the secret of a test"}
    prefix = () if os.geteuid() else ("setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override")
    flags = "--dir", directory, "--json", "--save-every", 2, "--deadline", 2
    with Command("run", checkpoint_runs.JOB, *flags, env=env, prefix=prefix) as command:
        command.wait_for("saved")
        (draft := directory / "saves/draft").mkdir()
        (draft / "1-1-worker-0.safetensors").touch()
        draft.chmod(0o555)
        stuck = draft.rename(directory / folder(1))
        command.wait_for("warning", lambda event: "cannot be removed" in event["message"])
        reached = last(command, "step")
        command.wait_for("saved", lambda event: event["step"] > reached)
        stuck.chmod(0o755)
        eventually(lambda: not stuck.exists(), "the shard to be deleted")
        eventually(lambda: len(folders(open_store(str(directory)))) <= KEPT + 1, "the store to be tidied")
