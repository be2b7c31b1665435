"""A resume with an edit that the preflight misses is refused or stopped, and leaves the run's record sound."""

import shutil
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.checkpoint.test_ledger import undo_last_entry
from tests.checkpoint.test_timelines import go_back, reinstate
from tests.support.checkpoint_runs import start
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.servers import EtcdCluster, eventually
from unbroken import events
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.manifest import folder
from unbroken.checkpoint.records import logs
from unbroken.checkpoint.records.results import binding_results
from unbroken.checkpoint.records.run import read_status
from unbroken.checkpoint.store import open_store
from unbroken.comm.settings import KEPT
from unbroken.errors import Damaged, Refused
from unbroken.observe.export import export
from unbroken.observe.verify import verify

STEPS = 12


def train(directory: Path, *flags: object, edit: str = "", steps: int = STEPS + 2, command: str = "run") -> Command:
    words = (command, JOBS / "edited.py", "--dir", directory, "--json", *flags, *sets(steps=steps))
    return unbroken(*words, status=2 if edit else 0, env={"EDIT": edit} if edit else None)


def files(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.fixture(scope="module")
def original(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A run with checkpoints of steps 8 and 12, beside the reference of a longer one."""
    top = tmp_path_factory.mktemp("original")
    train(top / "run", "--workers", 2, "--save-every", 8, steps=STEPS)
    train(top / "reference", command="reference")
    return top


@pytest.fixture
def run(original: Path, tmp_path: Path) -> Iterator[Path]:
    """Whatever the test tried, the record is sound, and the run ends with the right bits once the edit is undone."""
    yield (directory := shutil.copytree(original / "run", tmp_path / "run"))
    assert (result := verify(str(directory))).ok, str(result)
    train(directory)
    result = verify(str(directory), str(original / "reference"))
    assert result.ok and result.compared == STEPS + 2, str(result)


def test_edited_data_is_refused_before_anything_is_written(run: Path) -> None:
    before = files(run)
    for step, flags in ((10, ("--from-save", 8)), (3, ("--from-save", 8)), (10, ("--from-save", 0)), (12, ())):
        refused = train(run, *flags, edit=f"data {step}")
        assert f"the data set differs: the batch of step {step} is not" in refused.errors
        assert files(run) == before


@pytest.mark.parametrize(
    ("edit", "from_save", "step", "what"),
    [
        ("layer 10", 8, 10, "loss"),
        ("layer 5", 0, 5, "loss"),
        ("optimizer 10", 8, 10, "hash after the update"),
        ("held-out 2", 8, 9, "held-out loss"),
    ],
)
def test_a_step_that_comes_out_differently_stops_the_run(
    run: Path, edit: str, from_save: int, step: int, what: str
) -> None:
    if "held-out" in edit:  # As if an older version had begun the run. Otherwise the edit is refused at once.
        shutil.rmtree(run / "pins")
    stopped = train(run, "--workers", 3, "--stages", 2, "--save-every", 1, "--from-save", from_save, edit=edit)
    assert f"Step {step} was computed again, and its {what} is" in stopped.errors and "Traceback" not in stopped.errors
    assert max(stopped.bits()) == (step if "held-out" in edit else step - 1)
    assert saved_steps(open_store(str(run)))[-1] == STEPS


def test_a_resume_that_is_refused_before_it_checkpoints_leaves_every_checkpoint_as_it_was(run: Path) -> None:
    before = files(run / "saves")
    assert "Step 5 was computed again" in train(run, "--from-save", 0, edit="layer 5").errors
    assert files(run / "saves") == before and saved_steps(open_store(str(run))) == [8, STEPS]


def test_the_run_can_return_to_a_checkpoint_that_was_set_aside(run: Path) -> None:
    train(run, "--from-save", 0, "--save-every", 1, steps=6)
    assert saved_steps(open_store(str(run)))[-1] == 6 and len({path.parent for path in files(run / "saves")}) <= KEPT
    assert list(train(run, "--from-save", STEPS).bits()) == [STEPS + 1, STEPS + 2]


def test_a_run_whose_history_has_a_miscalculated_step_goes_on_after_retracting_it(
    original: Path, tmp_path: Path
) -> None:
    words = ("run", JOBS / "edited.py", "--dir", run := tmp_path / "run", "--json", "--save-every", 8)
    unbroken(*words, *sets(steps=STEPS), env={"EDIT": "layer 10"})
    assert "--retract" in unbroken(*words, *sets(steps=STEPS + 2), "--from-save", 8, status=2).errors
    assert list(train(run, "--from-save", 8, "--retract").bits()) == list(range(9, STEPS + 3))
    assert not train(run, "--from-save", 8, "--retract").bits()
    result = verify(str(run), str(original / "reference"))
    assert result.ok and result.compared == STEPS + 2, str(result)


def test_a_checkpoint_in_doubt_is_never_reinstated(original: Path, tmp_path: Path) -> None:
    store = open_store(str(shutil.copytree(original / "run", tmp_path / "run")))
    go_back(store, events.Started(0, "", 8, None, STEPS, True, timeline=1))
    go_back(store, events.Started(0, "", 0, None, STEPS, True, timeline=2, retracts_from=9))
    reinstate(store)
    assert saved_steps(store) == [8]


def test_a_plain_resume_checks_the_steps_after_its_checkpoint_also_without_hashes_of_the_data(run: Path) -> None:
    """As if an older version had been killed before its last checkpoint."""
    store = open_store(str(run))
    shutil.rmtree(run / folder(STEPS))
    while STEPS in saved_steps(store):
        undo_last_entry(store)
    (path,), (history,) = store.list("history"), logs.read_terms(store)
    store.delete(path)
    log = logs.Log(store, path.rpartition("-")[0])
    for event in history:
        if not (isinstance(event, events.Saved | events.Finished) and event.step == STEPS):
            log.append(replace(event, data=0) if isinstance(event, events.Stepped) else event)
    log.flush()
    assert saved_steps(store) == [8]
    shutil.rmtree(run / "pins")
    assert "Step 10 was computed again, and its loss is" in train(run, edit="data 10").errors


def test_a_reference_does_not_add_other_results_to_its_record(original: Path, tmp_path: Path) -> None:
    directory = shutil.copytree(original / "reference", tmp_path / "reference")
    assert "Step 10 was computed again" in train(directory, edit="data 10", command="reference").errors
    assert verify(str(directory)).ok


def test_results_are_found_in_any_segment_of_any_coordinator_s_log(tmp_path: Path) -> None:
    store = open_store(str(tmp_path))
    for generation, steps in enumerate((range(1, 41), range(11, 16)), 1):
        log = logs.history_log(store, generation)
        for step in steps:
            log.append(events.Stepped(0, step, 1.0, 1.0, 1, "hash", 1.0, tuple(range(10_000))))
            log.flush()
    found = logs.read_recorded_results(store, 14, pytest.fail).steps
    assert found.keys() >= set(range(14, 41)) and 1 not in found


def test_steps_that_are_in_doubt_may_come_out_differently() -> None:
    def steps(*numbers: int) -> list[events.Event]:
        return [events.Stepped(0, number, 1.0, 1.0, 1, "hash", 1.0) for number in numbers]

    found = binding_results([*steps(1, 2, 3, 4), events.Evaluated(0, 4, 1.0, 1)], first_in_doubt=3)
    assert sorted(found.steps) == [1, 2] and not found.evaluations


BAD_LABEL = """
import os, torch, unbroken

def job(steps: int = 25):
    order = unbroken.numerics.data_order.DataOrder(100, 4, 2, seed=0, shuffle=True)
    labels = torch.zeros(100, dtype=torch.long)
    for position, label in eval(os.environ.get("LABELS", "{}")).items():
        labels[order.example(position)] = label
    return unbroken.Job(
        layers=[lambda: torch.nn.Linear(2, 3), lambda: torch.nn.Linear(3, 3)],
        dataset=list(zip(torch.randn(100, 2), labels)),
        loss=lambda output, target: (torch.nn.functional.cross_entropy(output, target, reduction="sum"), len(target)),
        optimizer=lambda named: torch.optim.Adam([p for _, p in named]), global_batch=4, micro_batch=2, steps=steps,
        learning_rate=lambda step: 0.01,
    )
"""


def test_a_bad_example_may_be_mended_although_the_fingerprint_has_sampled_it(tmp_path: Path) -> None:
    (job := tmp_path / "job.py").write_text(BAD_LABEL)

    def train_on(labels: dict[int, int], status: int) -> Command:
        flags = "--dir", tmp_path / "run", "--json", "--save-every", 5
        return unbroken("run", job, *flags, env={"LABELS": repr(labels)}, status=status)

    assert max(train_on({80: 99}, 1).bits()) == 20
    assert "the data set differs" in train_on({79: 1, 80: 1}, 2).errors  # The run has trained on that one.
    assert max(train_on({80: 1}, 0).bits()) == 25
    assert "the data set differs" in train_on({80: 99}, 2).errors


def test_an_edit_that_acts_later_is_taken_only_before_the_first_checkpoint(tmp_path: Path) -> None:
    def train_with(factor: str, steps: int, status: int) -> Command:
        (job := tmp_path / "job.py").write_text(BAD_LABEL.replace('"sum")', f'"sum") * ({factor})'))
        return unbroken("run", job, "--dir", tmp_path / "run", "--json", *sets(steps=steps), status=status)

    assert not train_with("1 // (open('/proc/self/comm').read() != 'ub-worker' + chr(10))", 3, status=1).bits()
    assert max(train_with("1 + (unbroken.current_step() > 900)", 3, status=0).bits()) == 3
    before = files(tmp_path / "run")
    refusal = train_with("1 + (unbroken.current_step() > 800)", 5, status=2).errors
    assert "the code of the job file has changed" in refusal and f"`--init-from {tmp_path / 'run'}`" in refusal
    assert files(tmp_path / "run") == before


def test_a_host_that_is_refused_leaves_the_run_s_record_alone(tmp_path: Path) -> None:
    (job := tmp_path / "job.py").write_text(BAD_LABEL)
    with EtcdCluster(tmp_path, size=1) as etcd:
        line = tmp_path / "run", "--etcd", etcd.endpoints
        join = partial(start, *line, "--workers", 1, "--stages", 2, command="join", job=job)
        with join(steps=3) as live, ExitStack() as stack:
            live.wait_for("paused")
            eventually(lambda: read_status(open_store(str(tmp_path / "run"))), "a status")
            record, hashes = (tmp_path / "run" / "run.json").read_bytes(), files(tmp_path / "run" / "pins")
            assert "steps is 3" in stack.enter_context(join(steps=400)).wait(2).errors
            assert (tmp_path / "run" / "run.json").read_bytes() == record
            assert files(tmp_path / "run" / "pins") == hashes


def test_an_export_replaces_an_earlier_one_only_of_its_own_run(original: Path, tmp_path: Path) -> None:
    out, other = tmp_path / "out", shutil.copytree(original / "run", tmp_path / "other")
    export(str(other), str(out))
    train(other, steps=STEPS + 1)
    assert export(str(other), str(out)) == STEPS + 1
    before = files(out)
    with pytest.raises(Refused, match="exported from another run"):
        export(str(original / "run"), str(out))
    assert files(out) == before


def test_a_run_that_was_killed_as_it_returned_to_a_checkpoint_can_be_exported(original: Path, tmp_path: Path) -> None:
    store = open_store(str(directory := shutil.copytree(original / "run", tmp_path / "run")))
    for timeline, step in ((1, 8), (2, STEPS)):
        go_back(store, events.Started(0, "", step, None, STEPS, True, timeline))
    assert export(str(directory), str(tmp_path / "out")) == STEPS
    next((directory / folder(STEPS)).glob("*.safetensors")).write_bytes(b"damaged")
    with pytest.raises(Damaged):
        export(str(directory), str(tmp_path / "out"))


def test_an_export_of_a_step_that_was_retracted_is_replaced(original: Path, tmp_path: Path) -> None:
    store = open_store(str(directory := shutil.copytree(original / "run", tmp_path / "run")))
    export(str(directory), str(tmp_path / "out"))
    go_back(store, events.Started(0, "", 8, None, STEPS, True, 1, retracts_from=9))
    assert export(str(directory), str(tmp_path / "out")) == 8
