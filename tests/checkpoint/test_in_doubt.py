"""The mark of a failed spot check reaches the store, covers every finding, and names a checkpoint that stays."""

import queue
import signal
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from tests.agent.test_going_back import obeys, record_steps, standing_steps
from tests.checkpoint.test_capacity import commit, written
from tests.checkpoint.test_timelines import save, seq
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.checkpoint_runs import start
from tests.support.harness import PATIENCE
from tests.support.servers import eventually
from unbroken.agent.joining import going_back
from unbroken.checkpoint import attempts, catalog, ledger
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.records.run import read_status
from unbroken.checkpoint.store import StoreError, open_store
from unbroken.comm.messages import Finding, HostChecks, OpenChecks, Peer, Quiesce, RecentHistory, StateHashes
from unbroken.comm.settings import CHECK_LAG, DOUBT_STEPS, FEWEST_KEPT, KEPT
from unbroken.coordinator.effects import CleanUp, CommitCheckpoint, FindCheckpoint, MarkInDoubt
from unbroken.coordinator.storage_thread import StorageThread
from unbroken.errors import Refused
from unbroken.events import Failed, Finished
from unbroken.worker.protocol import WorkerProtocol


def finding(step: int) -> Finding:
    return Finding(f"step {step} is wrong.", step, step + CHECK_LAG)


def advises(failure: Failed, step: int) -> bool:
    return failure.message.endswith(f" --from-save {step}.")


def record(files: Files, step: int, reached: int, timeline: int = 0) -> Failed:
    return in_doubt.record(files, finding(step), reached, 10**6, timeline)


def test_the_doubt_of_a_late_answer_is_counted_from_its_sample_and_widens_an_earlier_mark() -> None:
    save(files := Files(), 0, 100, 200, 300, 400, 500)
    assert record(files, 505, 510).in_doubt == (411, 511)
    assert record(files, 505, 509).in_doubt == (411, 511), "another host has heard of the same finding"
    assert record(files, 290, 512).in_doubt == (207, 513)
    marked = in_doubt.marked(files)
    assert marked and marked.message.endswith(
        "207 to 513 are in doubt: step 290 is wrong. Then resume with --from-save 200."
    )


def test_a_slow_write_does_not_undo_a_wider_mark() -> None:
    save(files := Files(), 0, 100, 200, 300, 400, 500)
    put, create = files.put, files.create

    def overtaken(write: Callable[[str, bytes], object], path: str, data: bytes) -> object:
        """Another host marks an older finding just before the first write that would take effect."""
        if write == put or path not in files.data:
            files.put, files.create = put, create
            record(files, 290, 510)
        return write(path, data)

    files.put, files.create = partial(overtaken, put), partial(overtaken, create)
    assert record(files, 505, 512).in_doubt == (207, 511)
    assert (marked := in_doubt.marked(files)) and marked.in_doubt == (207, 511) and advises(marked, 200)


@pytest.mark.parametrize(("step", "timeline", "advised"), [(220, 1, 200), (190, 0, 100)])
def test_going_back_to_an_old_checkpoint_keeps_it_beyond_doubt_unless_a_sample_says_otherwise(
    step: int, timeline: int, advised: int
) -> None:
    save(files := Files(), 0, 100, 200, 300, 320)
    assert obeys(files, 200)
    assert record(files, step, 220, timeline).message.endswith(f"--from-save {advised}.") and in_doubt.marked(files)


@pytest.mark.parametrize("stopped", [False, True])
def test_so_it_is_if_all_the_other_hosts_were_killed_before_they_missed_it(tmp_path: Path, stopped: bool) -> None:
    """The first host stands for one that is frozen. After a stop, no host has an open check."""
    with start(tmp_path, "--save-every", 20) as first:
        first.wait_for("saved", lambda event: event["step"] >= 220)
        eventually(lambda: (status := read_status(open_store(str(tmp_path)))) and status.layout, "a status")
        first.process.send_signal(signal.SIGTERM) if stopped else first.signal_all(signal.SIGKILL)
        first.wait(None)
    reached = catalog.saved_steps(store := open_store(str(tmp_path)))[-1]
    with start(tmp_path, "--save-every", 20, steps=reached + 240) as second:
        second.wait(0)
    assert (catalog.saved_steps(store)[0] <= reached - DOUBT_STEPS) != stopped


class Storage:
    """A real storage thread. The test is the coordinator's main thread."""

    def __init__(self, files: Files, keep: int | None = None) -> None:
        self.machine = CoordinatorHarness().machine
        self._calls: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        attempts.remember_keep(files, keep)
        self.thread = StorageThread(files, self.machine, self._calls.put)

    def until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE
        while not condition():
            assert time.monotonic() < deadline
            self._calls.get(timeout=PATIENCE)()

    def ending(self) -> Failed:
        self.until(lambda: self.machine.ended)
        self.thread.close(0)
        assert isinstance(self.machine.ended, Failed) and self.machine.ended.in_doubt
        return self.machine.ended


@pytest.mark.parametrize("keep", [FEWEST_KEPT, KEPT])
def test_a_fourth_checkpoint_is_kept_for_the_hosts_that_were_silent_for_over_an_hour(keep: int) -> None:
    """Steps take 10 s, and each checkpoint has a new coordinator. The first host is lost too early to have one."""
    files, entries = Files(), ()
    for step in range(50, 2001, 50):
        save(files, 0, step)
        (machine := (storage := Storage(files, None if keep == KEPT else keep)).machine).out.wall = 10.0 * step
        machine.open_checks.add(entries)
        machine.open_checks.left([f"h{step}-0-0"] * (step in (50, 600, 1200)), step)
        machine.checkpointing.clean_up_if_due = partial(seq, 0, step + 1)
        machine.commit.state = StateHashes(step)
        (request,) = (effect for effect in machine.effects() if isinstance(effect, CleanUp))
        storage.thread.clean_up(request)
        storage.thread.close(PATIENCE)
        entries = request.open_checks
    kept = catalog.saved_steps(files)
    assert len(kept) == keep and kept[-1] == 2000 and kept[-FEWEST_KEPT] in range(1800, 1901)
    if keep > FEWEST_KEPT:
        assert 0 < kept[0] <= 600 - DOUBT_STEPS
        for step in (1200, 600):
            assert advises(in_doubt.record(files, finding(step), 2000, 10**6), kept[0])


def test_the_mark_does_not_wait_for_a_clean_up() -> None:
    save(files := Files(), 0, 1, 2, 3, 4, 5)
    deleting, may_go_on = threading.Event(), threading.Event()
    files.delete = lambda *_: (deleting.set(), may_go_on.wait())
    (storage := Storage(files)).thread.clean_up(CleanUp(seq(0, 6), 6))
    assert deleting.wait(PATIENCE)
    storage.thread.submit(MarkInDoubt(finding(6), 6))
    assert storage.ending().in_doubt == (1, 7) and in_doubt.marked(files)
    may_go_on.set()


def test_the_mark_names_a_checkpoint_that_a_clean_up_for_a_lost_host_will_keep() -> None:
    save(files := Files(), 0, 100, 200, 800, 950, 1000)
    delete, deleting, may_go_on = files.delete, threading.Event(), threading.Event()
    files.delete = lambda *paths: (deleting.set(), may_go_on.wait(), delete(*paths))
    (storage := Storage(files)).thread.clean_up(CleanUp(seq(0, 1001), 250, (OpenChecks("a", 250, 0.0),)))
    assert deleting.wait(PATIENCE)
    failure = in_doubt.record(files, finding(1001), 1001, 10**6)
    may_go_on.set()
    storage.thread.close(PATIENCE)
    assert catalog.saved_steps(files) == [100, 200, 950, 1000] and advises(failure, 200)


def test_a_restarted_run_still_waits_for_a_host_that_was_lost_before() -> None:
    save(files := Files(), 0, 2)
    (before := Storage(files)).thread.clean_up(CleanUp(seq(0, 3), 1, (OpenChecks("a", 1, 0.0),)))
    before.thread.close(PATIENCE)
    (after := Storage(files)).thread.submit(FindCheckpoint())
    after.until(lambda: after.machine.open_checks.horizon(3) == 1)
    after.thread.close(PATIENCE)


@pytest.mark.parametrize("commits", [False, True])
def test_the_other_side_of_a_split_neither_commits_nor_deletes_a_checkpoint(commits: bool) -> None:
    save(files := Files(), 0, 1, 2, 3, 4, 5)
    record(files, 3, 3)
    storage = Storage(files)
    if commits:
        storage.thread.submit(CommitCheckpoint(written(files, 6, seq(0, 6)), seq(0, 6)))
    else:
        storage.thread.clean_up(CleanUp(seq(0, 6), 6))
    storage.ending()
    assert catalog.saved_steps(files) == [1, 2, 3, 4, 5]


def test_a_run_does_not_finish_while_a_host_checks_the_sample_of_a_dead_worker() -> None:
    machine = CoordinatorHarness().machine
    machine.tick(0.0, 0.0)
    machine.hear_checks("a", HostChecks(due=20, late=True), workers=0)
    machine.found(written(Files(), 9, seq(0, 9)))
    assert not machine.ended
    machine.hear_checks("a", HostChecks(), workers=0)
    machine.commit.advance()
    assert isinstance(machine.ended, Finished)


def test_a_worker_passes_a_finding_that_it_was_told_of_to_the_next_coordinator() -> None:
    worker, successor = WorkerProtocol(Peer("a-1-0-0", "a", 1, "", 1 << 30)), CoordinatorHarness().machine
    worker.obey(Quiesce(seq(0, 0), RecentHistory(), (), (), finding=finding(3)))
    successor.hear(worker.report())
    assert MarkInDoubt(finding(3), 0) in successor.effects()


def test_a_full_store_is_cleaned_up_although_the_open_checks_cannot_be_written() -> None:
    save(files := Files(), 0, 1, 2, 3, 4)
    commit(files, written(files, 5, seq(0, 5)), seq(0, 5), KEPT)
    deleting = threading.Event()

    def full(path: str, _: bytes) -> bool:
        raise StoreError(f"No space is left for {path}.")

    files.put = files.create = full
    files.delete = lambda *_: deleting.set()
    (storage := Storage(files)).thread.clean_up(CleanUp(seq(0, 6), 6, (OpenChecks("a", 6, time.time()),)))
    assert deleting.wait(PATIENCE)
    storage.thread.close(0)


def test_the_history_has_the_steps_of_a_checkpoint_that_returns_after_its_doubt_was_accepted() -> None:
    save(files := Files(), 0, 100, 200)
    record_steps(files, range(1, 211), record(files, 205, 210))
    with pytest.raises(Refused, match="in doubt"):
        obeys(files, 200)
    assert obeys(files, 200, accept_doubt=True) and not obeys(files, 200, accept_doubt=True)
    record(files, 205, 209)  # A host had the same finding in its notes.
    assert obeys(files, 0) and obeys(files, 200, timeline=3) and not in_doubt.marked(files)
    assert catalog.saved_steps(files)[-1] == 200 and standing_steps(files) == list(range(1, 201))
    assert [doubt.first for doubt in ledger.read(files).accepted] == [111]


def test_a_spent_accept_doubt_accepts_no_later_finding() -> None:
    save(files := Files(), 0, 100, 200)
    record(files, 205, 210)
    assert obeys(files, 200, accept_doubt=True)
    record(files, 220, 230, timeline=1)
    with pytest.raises(Refused, match="in doubt"):
        going_back.check(files, going_back.FromSave(200, accept_doubt=True))
