"""Several held-out sets, and `unbroken evaluate`. A plain PyTorch loop over the export is the judge."""

import dataclasses
import os
import signal
from collections.abc import Sequence
from pathlib import Path

import pytest
import torch
from torch import nn

from tests.support.fault_trial import Trial, boss, dp_groups, settled
from tests.support.harness import JOBS, Event, sets, unbroken
from unbroken.errors import Damaged, Refused
from unbroken.exports import load_export
from unbroken.job import Job, load_job
from unbroken.numerics.model import empty_model
from unbroken.numerics.reference import build_whole, evaluate
from unbroken.observe import evaluate as evaluating
from unbroken.observe.export import export

JOB = JOBS / "several_sets.py"


def load(**arguments: object) -> Job:
    return load_job(JOB, sets(**arguments)[1::2])


def scores(events: Sequence[Event]) -> dict[tuple[int, str], tuple[float, int, float]]:
    evaluated = (event for event in events if event["event"] == "evaluated")
    return {(e["step"], e["name"]): (e["loss"], e["count"], e["metrics"]["error"]) for e in evaluated}


def test_each_set_is_reported_through_faults_and_a_checkpoint_is_evaluated_later(tmp_path: Path) -> None:
    with Trial(tmp_path, "--keep-every", 20, job=JOB) as trial:
        run = trial.run(3)
        os.kill(dp_groups(layout := settled(run, 3))[0][0], signal.SIGKILL)
        os.kill(boss(layout), signal.SIGKILL)
        trial.finish(run)
    directory, reported = trial.directory, scores(run.events)
    assert list(reported) == [(step, name) for step in (0, 10, 20, 30) for name in ("web", "code")]
    assert scores(unbroken("history", directory).events) == reported

    files = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    later = scores(unbroken("evaluate", JOB, f"{directory}@20", "--json", *sets(sets="maths,code,web")).events)
    assert later.items() > {key: value for key, value in reported.items() if key[0] == 20}.items()
    assert "20, 30." in unbroken("evaluate", JOB, f"{directory}@7", status=2).errors
    assert "Only the evaluation may differ" in unbroken("evaluate", JOB, directory, *sets(noise=1.0), status=2).errors
    assert files == {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}

    job = load(sets="maths,code,web")
    export(str(directory), str(tmp_path / "export"), step=20)
    load_export(model := nn.Sequential(*(build() for build in job.layers)), tmp_path / "export")
    for name, dataset in job.eval_dataset.items():
        inputs, targets = dataset.tensors
        error = (model(inputs) - targets).detach()
        plain = error.square().sum().item() / len(inputs), len(inputs), error.abs().sum().item() / len(inputs)
        assert later[20, name] == pytest.approx(plain, rel=1e-5)


def test_a_set_has_the_result_that_it_would_have_alone() -> None:
    def evaluated(names: str) -> list[tuple[object, ...]]:
        build_whole(model := empty_model(load(sets=names, noise=1.0)))
        each = evaluate(model, 0, model.held_out.micro_batches).each_set()
        return [(one.loss, one.count, one.metrics) for one in each]

    assert evaluated("web,code,maths") == [*evaluated("web"), *evaluated("code"), *evaluated("maths")]


@pytest.mark.parametrize(
    ("held_out", "message"),
    [({}, "is empty"), ({"a": []}, "set a is empty"), ({"a": None}, "map-style"), ({"": [1]}, "one line of text")],
)
def test_a_bad_dictionary_of_sets_is_refused(held_out: dict[str, object], message: str) -> None:
    with pytest.raises(Refused, match=message):
        dataclasses.replace(load(), eval_dataset=held_out)


def test_a_dictionary_by_index_is_one_data_set() -> None:
    by_index = {0: (torch.ones(8), torch.ones(8))}
    assert dataclasses.replace(load(), eval_dataset=by_index).held_out_sets == {"": by_index}


def test_no_older_checkpoint_is_evaluated_in_silence_if_the_ledger_is_behind(tmp_path: Path) -> None:
    unbroken("run", JOB, "--dir", tmp_path, "--keep-every", 10, "--deadline", 60)
    entries = sorted((tmp_path / "ledger").glob("0*.json"))
    newest = min(entry for entry in entries if "step-000000030" in entry.read_text())
    for lost in (*(entry for entry in entries if entry >= newest), tmp_path / "ledger/snapshot.json"):
        lost.unlink(missing_ok=True)
    assert "ledger is behind" in unbroken("evaluate", JOB, tmp_path, status=1).errors


def test_a_checkpoint_that_is_pruned_meanwhile_gives_way_to_the_newest(monkeypatch: pytest.MonkeyPatch) -> None:
    kept, loaded = [10], []

    def load_checkpoint(model: object, store: object, step: int) -> None:
        if step == 10:
            kept[:] = [20]
            raise Damaged("A shard is missing.")
        loaded.append(step)

    monkeypatch.setattr(evaluating, "load_checkpoint", load_checkpoint)
    monkeypatch.setattr(evaluating, "saved_steps", lambda _: kept)
    monkeypatch.setattr(evaluating, "is_kept", lambda _, step: step in kept)
    monkeypatch.setattr(evaluating, "refuse_if_in_doubt", lambda *_, **__: None)
    assert evaluating._load(None, None, wanted=None) == 20 and loaded == [20]
    kept[:] = [10]
    with pytest.raises(Refused, match="pruned step 10"):
        evaluating._load(None, None, wanted=10)


CAPPED = """
import torch
from torch import nn
from unbroken import Job

def job(cap=1000.0, held_out=4):
    rows = [(x, x) for x in torch.randn(16, 4)]
    return Job(
        layers=[lambda: nn.Sequential(nn.Linear(4, 4), nn.Hardtanh(-cap, cap))],
        dataset=rows[8:], eval_dataset=rows[:held_out], eval_every=2,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.1),
        global_batch=4, micro_batch=2, steps=2,
    )
"""


def test_a_forgotten_setting_is_refused_although_the_first_pass_does_not_show_it(tmp_path: Path) -> None:
    (job := tmp_path / "job.py").write_text(CAPPED)
    unbroken("reference", job, "--dir", run := tmp_path / "run", *sets(cap=500.0))
    assert "--set cap is 500.0 in the run" in unbroken("evaluate", job, run, status=2).errors
    other_set = unbroken("evaluate", job, run, "--json", *sets(cap=500.0, held_out=6))
    assert [event["count"] for event in other_set.all("evaluated")] == [6]
