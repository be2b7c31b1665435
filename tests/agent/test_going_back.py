"""--from-save is obeyed once, and a host that was left behind starts again instead of bringing its state along."""

import re
import signal
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from queue import SimpleQueue

import pytest

from tests.checkpoint.test_timelines import clean, current, mark, reinstate, save
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.checkpoint_runs import assert_exact, last, start
from tests.support.harness import PATIENCE, Command
from tests.support.servers import EtcdCluster, eventually
from unbroken import events
from unbroken.agent.joining import going_back
from unbroken.agent.joining.resuming import _highest_term
from unbroken.checkpoint import catalog, ledger, resumes
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Bar, KeepEvery
from unbroken.checkpoint.ledger.entries import entry_path
from unbroken.checkpoint.records import in_doubt, logs
from unbroken.checkpoint.records.results import RecordedResults
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import MACHINE, Finding, first_generation, first_term
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.effects import FindCheckpoint
from unbroken.coordinator.storage_thread import StorageThread
from unbroken.errors import Damaged, JobFailed, Refused
from unbroken.observe.history_checks import check_steps, first_reports


def obeys(store: Store, step: int, timeline: int | None = None, **switches: bool) -> bool:
    flags, before = going_back.FromSave(step, timeline, **switches), ledger.read(store, with_history=True)
    began = going_back.go_back(store, events.Started(time.time(), "", step, None, 10**6), flags)
    assert going_back._is_due(before, flags) == bool(began) == (current(store) > before.timeline)
    return bool(began)


def advice(store: Store, first: int, last: int) -> int:
    """Makes a spot check fail, and returns the --from-save of its message."""
    failure = mark(store, first, last, current(store))
    assert failure
    return int(failure.message.rpartition("--from-save ")[2].rstrip("."))


def test_a_flag_stays_spent_when_its_checkpoint_is_gone_and_after_another_flag() -> None:
    save(files := Files(), 0, 100, 200, 300)
    assert obeys(files, 100) and not obeys(files, 100)
    save(files, 1, 400, 500, 600, 700)
    clean(files)
    assert 100 not in catalog.saved_steps(files) and not obeys(files, 100)
    assert obeys(files, 600) and not obeys(files, 100) and catalog.saved_steps(files)[-1] == 600


def test_the_warning_says_how_to_go_back_again_and_that_too_is_obeyed_once() -> None:
    save(files := Files(), 0, 10, 20)
    assert obeys(files, 10)
    assert going_back.describe_spent(files, 10).endswith("--from-save 10 --timeline 2.")
    assert obeys(files, 10, timeline=2) and not obeys(files, 10, timeline=2) and not obeys(files, 10, timeline=1)
    for step, timeline in ((0, 2), (10, 4)):
        with pytest.raises(Refused, match=r" 3\.$"):
            obeys(files, step, timeline)


def test_a_return_to_a_checkpoint_that_was_set_aside_is_obeyed_once() -> None:
    save(files := Files(), 0, 10, 20)
    assert obeys(files, 0) and obeys(files, 20) and not obeys(files, 20)


def test_a_flag_is_not_spent_by_a_resume_that_was_refused() -> None:
    save(files := Files(), 0, 10, 20)
    assert obeys(files, 10)
    reinstate(files)
    assert obeys(files, 10)
    reinstate(files)
    save(files, 2, 30)
    assert not obeys(files, 10)


def test_a_scheduler_that_repeats_a_refused_resume_cannot_use_up_the_timelines() -> None:
    save(files := Files(), 0, 10, 20)
    with pytest.raises(Refused, match="--from-save 10 --timeline 11"):
        for _ in range(11):
            assert obeys(files, 10)
            reinstate(files)
    assert catalog.saved_steps(files) == [10, 20] and obeys(files, 10, timeline=11)


def test_the_advice_after_a_finding_works_each_time_but_an_old_flag_does_not() -> None:
    save(files := Files(), 0, 100)
    assert obeys(files, 0)
    save(files, 1, 200)
    for timeline in (1, 2, 3):
        save(files, timeline, 300)
        assert advice(files, 250, 350) == 200 and not obeys(files, 0) and in_doubt.marked(files)
        again = re.findall(r"--timeline (\d+)", str(in_doubt.marked(files)))
        flags = 200, *map(int, again)
        assert obeys(files, *flags) and not obeys(files, *flags) and not in_doubt.marked(files)
        reinstate(files)
        assert catalog.saved_steps(files) == [200]


def test_a_late_finding_does_not_stop_the_new_timeline_but_its_checkpoints_never_come_back() -> None:
    save(files := Files(), 0, 100, 200, 300)
    assert obeys(files, 100)
    mark(files, 250, 350, timeline=0)
    assert not in_doubt.marked(files)
    with pytest.raises(Refused, match="no such checkpoint"):
        obeys(files, 300)
    assert obeys(files, 200)


def record_steps(store: Store, steps: range, *more: events.Event) -> None:
    """Adds a log to the current timeline. The hash of each step is that timeline's number."""
    timeline = current(store)
    log = logs.history_log(store, first_generation(first_term(timeline) + 1, 0))
    for event in (*(events.Stepped(0, step, 1.0, 1.0, 1, str(timeline), 1.0) for step in steps), *more):
        log.append(event)
    log.flush()


def standing_steps(store: Store) -> list[int]:
    """The steps that a resume must reproduce. The other readers of the history must agree."""
    binding = sorted(logs.read_recorded_results(store, 0, pytest.fail).steps)
    assert binding == [event.step for event in logs.read_steps(store, range(999))]
    assert binding == sorted(first_reports(logs.read_terms(store)))
    return binding


@pytest.mark.parametrize("earlier_finding", [False, True])
def test_the_steps_of_a_late_finding_do_not_bind_the_new_timeline(earlier_finding: bool) -> None:
    save(files := Files(), 0, 10)
    record_steps(files, range(1, 31))
    assert obeys(files, advice(files, 25, 30) if earlier_finding else 10)
    for first in (15, 20):  # The second must not narrow the first.
        mark(files, first, 30, timeline=0)
        assert standing_steps(files) == list(range(1, 15)) and not in_doubt.marked(files)
    record_steps(files, range(11, 19))
    assert standing_steps(files) == list(range(1, 19))
    evidence, log = (
        [logs.Evidence("worker", step, 1, {}, {}, {}, {}) for step in (14, 15)],
        logs.evidence_log(files, "w"),
    )
    for record in evidence:
        log.append(record)
    log.flush()
    assert list(logs.read_evidence(files)) == evidence[:1]


@pytest.mark.parametrize("how", ["a refused resume", "--from-save"])
def test_a_late_finding_stops_a_run_that_has_brought_its_steps_back(how: str) -> None:
    save(files := Files(), 0, 100, 200, 300)
    assert obeys(files, 100)
    if how == "--from-save":
        assert obeys(files, 300)
    else:
        reinstate(files)
    save(files, current(files), 400, 500, 600, 700, 800)
    clean(files)
    assert 300 not in catalog.saved_steps(files)
    mark(files, 250, 350, timeline=0)
    with pytest.raises(Refused, match="in doubt"):
        in_doubt.refuse_if_in_doubt(files, None)
    assert (
        obeys(files, 0) and not in_doubt.marked(files) and ledger.read(files).timelines[-1].start.retracts_from == 250
    )


def test_a_late_finding_spares_a_return_to_a_checkpoint_that_was_computed_again() -> None:
    save(files := Files(), 0, 100, 200, 300)
    assert obeys(files, 100)
    save(files, 1, 200, 300, 400)
    assert obeys(files, 200) and obeys(files, 400)
    mark(files, 250, 350, timeline=0)
    assert not in_doubt.marked(files)


def test_a_finding_after_the_end_retracts_the_end_too() -> None:
    record_steps(files := Files(), range(1, 6), events.Finished(0, 5, "0"))
    assert obeys(files, advice(files, 1, 5))
    record_steps(files, range(1, 6), events.Finished(0, 5, "1"))
    terms = logs.read_terms(files)
    assert not list(check_steps(terms, first_reports(terms)))
    assert [event.hash for event in logs.read_backwards(files) if isinstance(event, events.Finished)] == ["1"]


def test_a_restore_of_a_retracted_step_is_retracted_too() -> None:
    record_steps(files := Files(), range(1, 6), events.Restored(0, 5))
    assert obeys(files, advice(files, 1, 5))
    record_steps(files, range(1, 3))
    terms = logs.read_terms(files)
    assert not list(check_steps(terms, first_reports(terms)))


def test_retract_is_obeyed_once_even_after_a_plain_going_back_and_vouches_for_no_step() -> None:
    save(files := Files(), 0, 10, 20, 30)
    assert obeys(files, 20) and obeys(files, 20, retract=True) and not obeys(files, 20, retract=True)
    assert ledger.read(files).timelines[-1].start.retracts_from == 21
    for was_refused, retracts_to in ((False, None), (True, None), (False, 30), (True, 30)):
        Ledger(files).update(partial(resumes.after_failure, was_refused=was_refused, retracts_to=retracts_to))
        assert catalog.saved_steps(files) == [10, 20]
    Ledger(files).update(resumes.after_loading)
    reinstate(files)
    assert catalog.saved_steps(files) == [10, 20] and ledger.read(files).trusted == 0


def test_retract_stays_spent_after_a_going_back_to_its_step_was_refused() -> None:
    save(files := Files(), 0, 10, 20, 30)
    assert obeys(files, 20, retract=True)
    save(files, 1, 30)
    assert obeys(files, 20, 2)
    reinstate(files)
    assert catalog.saved_steps(files)[-1] == 30 and not obeys(files, 20, retract=True)


def test_the_ledger_alone_retracts_the_steps_in_doubt() -> None:
    """The coordinator died before its `failed` event reached the history."""
    log = logs.history_log(files := Files(), 1)
    for step in range(1, 6):
        log.append(events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0))
    log.flush()
    assert obeys(files, advice(files, 3, 5))
    assert sorted(logs.read_recorded_results(files, 0, pytest.fail).steps) == [1, 2]
    assert [event.step for event in logs.read_steps(files, range(6))] == [1, 2]
    assert [event.step for event in logs.read_terms(files)[0]] == [1, 2]


def test_a_flag_that_an_older_version_obeyed_is_spent() -> None:
    files = Files()
    for generation, step, ending in ((1, 10, ()), (2, 20, (events.Failed(0, "", Refused.status),))):
        log = logs.history_log(files, generation)
        layout = events.LaidOut(0, generation, events.Process("host", 1), (), "1f1b")
        for event in (events.Started(0, "", step, None, 99, from_save=True), layout, *ending):
            log.append(event)
        log.flush()
    save(files, 0, 10, 20, 30)  # Its first entry converts the run.
    assert not obeys(files, 10) and obeys(files, 20)


def test_a_host_follows_a_retract_unless_a_finding_came_before_it() -> None:
    save(files := Files(), 0, 10)
    assert obeys(files, 10, retract=True)
    going_back.refuse_to_follow_after_a_finding(files, 0)
    save(files := Files(), 0, 10)
    assert obeys(files, advice(files, 20, 30), retract=True)
    with pytest.raises(JobFailed, match="retracted as wrong"):
        going_back.refuse_to_follow_after_a_finding(files, 0)


@pytest.mark.parametrize("retract", [False, True])
def test_a_retract_lifts_no_bar_of_a_machine_that_was_caught(retract: bool) -> None:
    save(files := Files(), 0, 10)
    Ledger(files).append(bar := Bar((MACHINE, "faulty"), 15, 0.0))
    assert obeys(files, 10, retract=retract)
    assert ledger.read(files).bars == (bar,) * retract


def test_a_host_that_missed_a_finding_does_not_rejoin_by_itself() -> None:
    save(files := Files(), 0, 10)
    assert obeys(files, 10)
    going_back.refuse_to_follow_after_a_finding(files, 0)
    assert obeys(files, advice(files, 20, 30), timeline=2)
    with pytest.raises(JobFailed, match="a spot check failed"):
        going_back.refuse_to_follow_after_a_finding(files, 0)


def test_nor_does_a_host_whose_own_finding_came_late() -> None:
    save(files := Files(), 0, 10)
    assert obeys(files, 10)
    mark(files, 20, 30, timeline=0)
    with pytest.raises(JobFailed, match="a spot check failed"):
        going_back.refuse_to_follow_after_a_finding(files, 0)


def test_the_deleted_entry_of_a_timeline_is_named_and_no_other_takes_its_place() -> None:
    save(files := Files(), 0, 10, 20)
    assert obeys(files, 20)
    files.delete(entry := entry_path(ledger.read(files).head.number))
    for start_host in (lambda: _highest_term(files, 0), lambda: obeys(files, 10)):
        with pytest.raises(Damaged, match=f"{entry} is missing"):
            start_host()


def test_a_flag_that_is_still_on_the_restart_line_does_not_lift_a_later_finding() -> None:
    save(files := Files(), 0, 100)
    assert obeys(files, 100)
    save(files, 1, 200)
    mark(files, 150, 250, timeline=1)
    assert not obeys(files, 100)


@pytest.mark.parametrize("timeline", [None, 1])
def test_a_restart_line_cannot_lift_findings_again_and_again(timeline: int | None) -> None:
    save(files := Files(), 0, 100)
    assert obeys(files, 100, timeline)
    assert advice(files, 150, 250) == 100 and not obeys(files, 100, timeline)
    following = current(files) + 1
    with pytest.raises(Refused, match=f"resume with --timeline {following} --from-save 100"):
        in_doubt.refuse_if_in_doubt(files, None)
    assert obeys(files, 100, following)


def test_the_refusal_of_a_spent_flag_names_the_line_to_use_even_if_an_older_version_obeyed_it() -> None:
    """The advice itself lacks --timeline then, since no timeline began at that step."""
    log = logs.history_log(files := Files(), first_generation(1, 0))
    log.append(events.Started(0, "", 0, None, 2, from_save=True))
    log.append(events.LaidOut(0, 1, events.Process("host", 1), (), "1f1b"))
    log.flush()
    assert advice(files, 1, 2) == 0
    with pytest.raises(Refused, match=r"resume with --timeline 1 --from-save 0\.$"):
        going_back.check(files, going_back.FromSave(0))
    assert going_back.check(files, going_back.FromSave(0, 1)) and obeys(files, 0, 1) and not in_doubt.marked(files)


def test_a_late_finding_frees_a_coordinator_that_has_read_the_history(monkeypatch: pytest.MonkeyPatch) -> None:
    save(files := Files(), 0, 10)
    record_steps(files, range(1, 31))
    assert obeys(files, 10)
    generation = first_generation(first_term(1) + 1, 0)
    machine = Coordinator(replace(CoordinatorHarness().machine.config, generation=generation))
    binding: list[RecordedResults] = []
    found = SimpleQueue[object]()
    monkeypatch.setattr(machine, "must_reproduce", lambda results, _: binding.append(results))
    monkeypatch.setattr(machine, "found", found.put)
    storage = StorageThread(files, machine, lambda call: call())
    for _ in range(2):  # A restore asks again when its workers have loaded the checkpoint.
        storage.submit(FindCheckpoint())
        found.get(timeout=PATIENCE)
        mark(files, 15, 30, timeline=0)
    assert max(binding[-1].steps) == 14
    mark(files, 12, 30, timeline=0)  # While the run trains, it asks the store for nothing.
    eventually(lambda: max(binding[-1].steps) == 11, "the history to be read again")
    storage.close(PATIENCE)


def test_a_frozen_host_rejoins_without_its_state_and_the_same_line_then_resumes(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    with EtcdCluster(tmp_path / "etcd", 1) as etcd:

        def host(*flags: object) -> Command:
            return start(directory, "--etcd", etcd.endpoints, "--save-every", 10, *flags, command="join")

        with host() as old:
            old.wait_for("saved", lambda event: event["step"] >= 100)
            old.signal_all(signal.SIGSTOP)
            with host("--from-save", 0) as new:
                assert new.wait_for("step")["step"] == 1 and new.wait_for("started")["timeline"] == 1
                old.signal_all(signal.SIGCONT)
                both = new.wait_for("layout", lambda event: len(event["workers"]) == 2)
                old.wait_for("started", since=1)
                new.wait_for("saved", since=new.events.index(both))
                for command in (old, new):
                    command.process.send_signal(signal.SIGTERM)
                for command in (old, new):
                    command.wait(128 + signal.SIGTERM)
        assert sorted(new.bits()) == list(range(1, last(new, "step") + 1))
        with host("--from-save", 0) as again:
            assert again.wait_for("step")["step"] > last(new, "saved") and "from_save" not in again.wait_for("started")
            again.wait_for("warning", lambda event: bool(re.search("--from-save 0 --timeline 2", event["message"])))
            again.process.send_signal(signal.SIGTERM)
            again.wait(128 + signal.SIGTERM)
    assert_exact(directory, tmp_path, old, new, again)


def refused(store: Store) -> list[int]:
    """Ends a resume with status 2, and returns the steps of the checkpoints that then count."""
    return Ledger(store).update(partial(resumes.after_failure, was_refused=True, retracts_to=None)).saved_steps


def test_no_refusal_brings_back_a_checkpoint_whose_steps_were_recomputed_and_doubted() -> None:
    save(files := Files(), 0, 20, 105)
    assert obeys(files, 0) and advice(files, 29, 129) == 0 and obeys(files, 0, timeline=2)
    assert refused(files) == refused(files) == [20] and ledger.read(files).checkpoint(105)


def test_such_a_checkpoint_is_like_any_other_once_the_run_has_passed_it() -> None:
    Ledger(files := Files()).append(KeepEvery(100))
    save(files, 0, 100)
    assert obeys(files, 0) and advice(files, 29, 129) == 0 and obeys(files, 0, timeline=2)
    save(files, 2, 50, 150)
    assert obeys(files, 50) and refused(files) == [50, 100, 150]


def test_a_going_back_that_fails_lifts_no_bar() -> None:
    save(files := Files(), 0, 10)
    assert in_doubt.record(files, Finding("wrong.", 150, 150, culprit="bad"), 150, 10**6) is None
    Ledger(files).append(bar := Bar((MACHINE, "flaky"), 15, 0))
    save(files, 1, 20, 30)
    assert obeys(files, 20) and not ledger.read(files).barred_machines and refused(files)[-1] == 30
    save(files, 2, 40)
    assert ledger.read(files).barred_machines == {"bad"} and ledger.read(files).bars == (bar,)
    assert obeys(files, 40) and not (ledger.read(files).barred_machines or ledger.read(files).bars)


@pytest.mark.parametrize("goes_back", [False, True])
@pytest.mark.parametrize(
    ("finding", "first"),
    [
        (Finding("wrong.", 252, 252, culprit="lone"), 1),
        (Finding("wrong.", 252, 252, machines=("lone", "new")), 1),
        (Finding("its own second result differs.", 252, 252, machines=("lone",)), 153),
    ],
)
def test_a_machine_that_another_contradicts_puts_its_lone_steps_in_doubt(
    finding: Finding, first: int, goes_back: bool
) -> None:
    """The history has no step yet in which the other took part."""
    log = logs.history_log(files := Files(), first_generation(1, 0))
    log.append(events.Stepped(0, 250, 1.0, 1.0, 1, "", 0, alone=(events.LoneSteps("lone", 1, 250),)))
    log.flush()
    save(files, 0, 150, 250)
    assert not goes_back or obeys(files, 250)
    failure = in_doubt.record(files, finding, 252, 10**6, current(files))
    assert failure and failure.in_doubt == (first, 253)


def test_a_newcomer_that_contradicts_itself_puts_no_other_machine_s_lone_steps_in_doubt() -> None:
    log = logs.history_log(files := Files(), first_generation(1, 0))
    log.append(events.Stepped(0, 330, 1.0, 1.0, 1, "", 0, alone=(events.LoneSteps("lone", 1, 300),)))
    log.flush()
    failure = in_doubt.record(files, Finding("wrong.", 330, 330, machines=("new",)), 330, 10**6)
    assert failure and failure.in_doubt == (231, 331)


def test_only_a_host_that_was_away_stays_out_of_a_retraction_that_is_final() -> None:
    save(files := Files(), 0, 10)
    assert obeys(files, 10, retract=True)
    save(files, 1, 20)
    going_back.refuse_to_follow_after_a_finding(files, 0, was_away=False)
    with pytest.raises(JobFailed, match="retracted as wrong"):
        going_back.refuse_to_follow_after_a_finding(files, 0, was_away=True)


@pytest.mark.parametrize("switch", ["retract", "accept_doubt"])
def test_no_retraction_lifts_the_bar_of_a_spot_check(switch: str) -> None:
    save(files := Files(), 0, 10)
    assert in_doubt.record(files, Finding("wrong.", 150, 150, culprit="bad"), 150, 10**6) is None
    assert obeys(files, 0, **{switch: True}) and ledger.read(files).barred_machines == {"bad"}


def test_a_failed_going_back_to_the_newest_checkpoint_lifts_no_bar_and_spends_no_flag() -> None:
    save(files := Files(), 0, 10)
    assert in_doubt.record(files, Finding("wrong.", 150, 150, culprit="bad"), 150, 10**6) is None
    Ledger(files).append(bar := Bar((MACHINE, "flaky"), 15, 0))
    save(files, 1, 20)
    assert obeys(files, 20, timeline=2) and refused(files) == [10, 20]
    assert ledger.read(files).barred_machines == {"bad"} and ledger.read(files).bars == (bar,)
    assert obeys(files, 20, timeline=2) and not (ledger.read(files).barred_machines or ledger.read(files).bars)
