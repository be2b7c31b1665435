"""Going back is atomic, and no process of an earlier timeline can harm a later one, wherever it had stopped."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import count, product
from queue import SimpleQueue

import pytest

from tests.checkpoint.test_capacity import Client, written
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.harness import PATIENCE
from unbroken.checkpoint import attempts, catalog, timelines
from unbroken.checkpoint.manifest import folder, manifest_path
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm import messages as m
from unbroken.comm.messages import LAST_TIMELINE, SequenceNumber, first_generation, first_term, timeline_of
from unbroken.comm.settings import KEPT
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import CommitCheckpoint, Resign, Send
from unbroken.coordinator.storage_thread import StorageThread
from unbroken.errors import Damaged, Refused, WentBack
from unbroken.events import Failed, Saved, Started


def seq(timeline: int, number: int) -> SequenceNumber:
    return SequenceNumber(first_generation(first_term(timeline) + 1, 0) + 1, number)


def start(timeline: int, step: int, retracts_from: int = 0) -> Started:
    return Started(0, "", step, None, 10**6, True, timeline, retracts_from)


def save(store: Store, timeline: int, *steps: int) -> None:
    for step in steps:
        attempts.commit(store, written(store, step, seq(timeline, step)), seq(timeline, step))


def newest(store: Store) -> tuple[int, int]:
    """The step and the timeline of the checkpoint that a restore would load. Raises if any of it is missing."""
    catalog.settle(store)
    if (checkpoint := catalog.newest_checkpoint(store)) is None:
        return 0, 0
    assert store.get(manifest_path(checkpoint.step)) == checkpoint.encode()
    return checkpoint.step, checkpoint.timeline


def test_an_earlier_timeline_s_manifest_that_replaces_a_later_one_s_costs_no_checkpoint() -> None:
    """A directory's `create` makes the entry anew if it finds equal contents, and may be frozen just before that."""
    save(files := Files(), 0, 10, 20)
    stale = files.data[manifest_path(20)]
    catalog.go_back(files, start(1, 10))
    catalog.settle(files)
    save(files, 1, 20)
    files.put(manifest_path(20), stale)
    catalog.clean(files)
    assert newest(files) == (20, 1)


@pytest.mark.parametrize("work", ["clean", "restore", "go back", "commit again"])
def test_nor_does_it_if_it_lands_between_any_two_requests(work: str) -> None:
    save(before := Files(), 0, 10, 20)
    stale = before.data[manifest_path(20)]
    catalog.go_back(before, start(1, 10))
    catalog.settle(before)
    save(before, 1, 20)
    right = catalog.read_manifest(before, 20)

    def act(store: Store) -> int:
        if work == "clean":
            catalog.clean(store)
        elif work == "go back":
            catalog.go_back(store, start(2, 20))
        elif work == "commit again":
            catalog.commit(store, right)
        catalog.settle(store)
        assert catalog.newest_checkpoint(store) == catalog.read_manifest(store, 20) == right
        return 1

    for requests in count():
        (files := Files()).data.update(before.data)
        (client := Client(files, act)).go(requests)
        if client.result:
            break
        files.put(manifest_path(20), stale)
        client.go()
        assert client.result and newest(files) == (20, 1)


def test_a_stale_manifest_is_not_read_in_place_of_one_that_has_no_receipt_yet() -> None:
    save(files := Files(), 0, 10, 20)
    catalog.go_back(files, start(1, 10))
    with pytest.raises(Damaged, match="has gone back"):
        catalog.read_manifest(files, 20)


def test_every_timeline_s_generations_fit_in_63_bits_and_follow_the_earlier_ones() -> None:
    assert first_generation(first_term(LAST_TIMELINE + 1), 0) < 2**63
    for timeline in (1, 2, LAST_TIMELINE):
        first = first_generation(first_term(timeline), 0)
        assert (timeline_of(first - 1), timeline_of(first)) == (timeline - 1, timeline)


@pytest.mark.parametrize(("earlier", "step"), [(None, 20), (10, 30)], ids=["back", "to one that was set aside"])
def test_a_crash_at_any_point_leaves_the_run_either_gone_back_or_as_it_was(earlier: int | None, step: int) -> None:
    def go_back(store: Store, event: Started) -> int:
        catalog.go_back(store, event)
        catalog.settle(store)
        return 1

    for requests in range(1000):
        save(files := Files(), 0, 10, 20, 30, 40)
        if earlier:
            go_back(files, start(1, earlier))
        event, before = start(timelines.current(files) + 1, step), newest(files)
        (host := Client(files, partial(go_back, event=event))).go(requests)
        assert newest(files) == ((step, 0) if event in timelines.read(files) else before)
        catalog.reinstate(files)
        assert catalog.saved_steps(files) == [10, 20, 30, 40], "nothing is lost"
        if host.result:
            return
    pytest.fail("going back never ended")


def _commit(store: Store) -> None:
    attempts.commit(store, written(Files(), 60, seq(0, 60)), seq(0, 60))


@pytest.mark.parametrize("work", [_commit, partial(attempts.clean_up, keep=KEPT, current=seq(0, 60))])
def test_a_coordinator_that_wakes_at_any_point_harms_nothing(work: Callable[[Store], object]) -> None:
    """It was committing step 60, or pruning steps 10 and 20. Meanwhile the run goes back, and may save those anew."""

    def fenced(store: Store) -> int:
        with suppress(WentBack):
            work(timelines.Fenced(store, 0))
        return 1

    for requests, choice, saved in product(range(60), (0, 1, 2), ((), (20,), (60,))):
        save(files := Files(), 0, 10, 20, 30, 40, 50)
        written(files, 60, seq(0, 60))
        (sleeper := Client(files, fenced)).go(requests)
        step = [0, *catalog.saved_steps(files)][choice]
        assert catalog.go_back(files, start(1, step))
        save(files, 1, *(later := [later for later in saved if later > step]))
        catalog.settle(files)
        sleeper.go()
        attempts.clean_up(files, KEPT, seq(1, 99))
        assert newest(files) == ((later[0], 1) if later else (step, 0))
        save(files, 1, 60)
        assert newest(files) == (60, 1)


def test_a_coordinator_that_was_left_behind_writes_nothing_and_resigns() -> None:
    save(files := Files(), 0, 10, 20)
    commit = CommitCheckpoint(written(files, 30, seq(0, 30)), seq(0, 30))
    assert catalog.go_back(files, start(1, 20))
    before, machine, calls = dict(files.data), CoordinatorHarness().machine, SimpleQueue[Callable[[], None]]()
    storage = StorageThread(files, machine, calls.put, KEPT)
    storage.record(Saved(0, 20, manifest_path(20)))
    storage.submit(commit)
    while not any(isinstance(effect, Resign) for effect in machine.effects()):
        calls.get(timeout=PATIENCE)()
    storage.close(PATIENCE)
    assert files.data == before


def test_a_worker_that_was_left_behind_is_dismissed() -> None:
    machine = Coordinator(replace(CoordinatorHarness().machine.config, generation=seq(1, 0).generation))
    machine.found(None)
    machine.effects()
    peer, health = m.Peer("old", "host", 1, "old", 1 << 30), ((), (), "", False, 0.0)
    machine.hear(m.Report(peer, 1, seq(0, 5), None, m.StateHashes(), None, None, *health))
    assert [effect.message for effect in machine.effects() if isinstance(effect, Send)] == [m.Shutdown()]
    assert not machine.membership.live


def test_only_one_of_two_hosts_begins_a_timeline() -> None:
    for requests in range(30):
        save(files := Files(), 0, 10, 20, 30)
        (first := Client(files, partial(catalog.go_back, start=start(1, 10)))).go(requests)
        second = catalog.go_back(files, start(1, 20))
        first.go()
        assert first.result != second and newest(files) == (20 if second else 10, 0)


def test_a_manifest_that_cannot_be_read_does_not_prevent_going_back() -> None:
    class BadSector(Files):
        bad = b""

        def get(self, path: str, limit: int | None = None) -> bytes | None:
            if (data := super().get(path)) is self.bad:
                raise StoreError("Input/output error")
            return data

    save(files := BadSector(), 0, 10, 20, 30)
    files.bad = files.data[manifest_path(30)]
    assert catalog.go_back(files, start(1, 20)) and newest(files) == (20, 0)
    save(files, 1, 30)
    assert newest(files) == (30, 1)


def test_going_back_to_a_checkpoint_that_is_being_pruned_loses_nothing() -> None:
    """The run is live. Going back is refused, or works, or fails so that the newer checkpoints are reinstated."""

    def prune(store: Store) -> int:
        with suppress(WentBack):
            catalog.clean(timelines.Fenced(store, 0), keep=2)
        return 1

    for before, asked, meanwhile in product(range(0, 40, 2), range(0, 24, 2), (1, 3, 1000)):
        save(files := Files(), 0, 10, 20, 30)
        pruner, host = Client(files, prune), Client(files, partial(catalog.go_back, start=start(1, 10)))
        with suppress(Refused, Damaged):
            for client, requests in ((pruner, before), (host, asked), (pruner, meanwhile), (host, 1000)):
                client.go(requests)
        pruner.go()
        catalog.settle(files)
        if not host.result or sum(path.endswith(".safetensors") for path in files.list(folder(10))) == 2:
            assert newest(files) == (10 if host.result else 30, 0)
        catalog.reinstate(files)
        assert newest(files) == (30, 0)


def gone_back(files: Files, times: int) -> Files:
    save(files, 0, 10)
    for timeline in range(1, times + 1):
        assert catalog.go_back(files, start(timeline, 10))
        catalog.settle(files)
    return files


@pytest.mark.parametrize("damaged", range(3))
def test_one_damaged_record_of_the_timelines_is_no_obstacle(damaged: int) -> None:
    known = timelines.read(files := gone_back(Files(), 2))
    files.put([*files.list("history"), "timelines.json"][damaged], b'{"event": "sta')
    assert timelines.read(files) == known and newest(files) == (10, 0)


def test_the_copy_of_the_records_may_lag_or_be_of_another_run() -> None:
    known = timelines.read(files := gone_back(Files(), 3))
    for copy in (known[:1], [start(1, 20), start(2, 20)]):
        timelines.keep_copy(files, copy)
        assert timelines.read(files) == known


def test_a_commit_takes_no_more_reads_after_going_back_many_times() -> None:
    """A scheduler that repeats a refused --from-save begins a timeline each time."""

    class Counting(Files):
        reads = 0

        def get(self, path: str, limit: int | None = None) -> bytes | None:
            self.reads += 1
            return super().get(path)

    def reads(times: int) -> int:
        gone_back(files := Counting(), times)
        before = files.reads
        save(files, times, 20)
        catalog.clean(files)
        return files.reads - before

    assert reads(30) == reads(1)


def test_a_write_that_arrives_late_does_not_hide_a_reinstated_checkpoint_from_a_finding() -> None:
    save(files := Files(), 0, 10, 20, 30)
    assert catalog.go_back(files, start(1, 10))
    catalog.settle(files)
    requests: list[Callable[[], object]] = []

    class Repeating:
        def __getattr__(self, method: str) -> object:
            def request(*arguments: object) -> object:
                requests.append(partial(getattr(files, method), *arguments))
                return requests[-1]()

            return request

    catalog.reinstate(Repeating())
    in_doubt.mark(files, Failed(0, "A wrong gradient.", 1, (25, 31)), [10, 20])
    for late in reversed(requests):
        late()
        assert newest(files) == (30, 0) and in_doubt.marked(files)


def test_a_write_that_hangs_across_two_goings_back_costs_no_checkpoint_that_was_set_aside() -> None:
    save(files := Files(), 0, 10, 20)
    assert catalog.go_back(files, start(1, 10))
    catalog.settle(files)
    late = {path: files.data[path] for path in files.list("set-aside")}
    save(files, 1, 20)
    catalog.clean(files)
    assert catalog.go_back(files, start(2, 10))
    catalog.settle(files)
    files.data |= late
    catalog.clean(files)
    catalog.reinstate(files)
    assert newest(files) == (20, 1)


def test_a_checkpoint_that_an_earlier_version_set_aside_is_reinstated() -> None:
    save(files := Files(), 0, 10)
    assert catalog.go_back(files, start(1, 10))
    save(files, 1, 20)
    assert catalog.go_back(files, start(2, 10))
    catalog.settle(files)
    files.data["set-aside/step-000000020.json"] = files.data.pop("set-aside/step-000000020.1.json")
    catalog.reinstate(files)
    assert newest(files) == (20, 1)


def test_a_clean_up_spares_what_an_operator_has_put_beside_a_checkpoint() -> None:
    save(files := Files(), 0, 10, 20, 30, 40)
    theirs = [f"{folder(step)}{end}" for step in (10, 40) for end in (".tar.gz", ".bak/manifest.json", "/export/model")]
    files.data |= dict.fromkeys(theirs, b"kept")
    for _ in range(2):
        catalog.clean(files, keep=3)
        assert catalog.saved_steps(files) == [20, 30, 40] and all(map(files.data.get, theirs))
