"""A run keeps the revision of the arithmetic that it began with."""

import json
from pathlib import Path

import pytest

from tests.support.harness import JOBS, sets, unbroken
from tests.support.inprocess import path
from tests.support.servers import EtcdCluster
from unbroken.device.arithmetic import REVISION

JOB = JOBS / "two_generators.py"


def test_a_run_of_the_first_revision_resumes_and_replays_with_its_old_seeds(tmp_path: Path) -> None:
    unbroken("reference", JOB, "--dir", tmp_path, "--revision", 1, *sets(steps=2))
    resumed = unbroken("run", JOB, "--dir", tmp_path, "--json", *sets(steps=4))
    assert [(step["step"], step["loss"]) for step in resumed.all("step")] == [(3, 1.0), (4, 1.0)]
    unbroken("replay", tmp_path, "--step", 4, "--from-save", 2)

    record = json.loads((tmp_path / "run.json").read_text())
    assert record["job"]["format"] == 1
    record["job"]["format"] = REVISION + 1
    (tmp_path / "run.json").write_text(json.dumps(record))
    assert "whose arithmetic differs" in unbroken("run", JOB, "--dir", tmp_path, *sets(steps=6), status=2).errors


def test_a_cluster_that_resumes_a_run_of_the_first_revision_turns_older_hosts_away(tmp_path: Path) -> None:
    """Commit fae5830 refuses a run whose `library` is not its own, and shows both."""
    job, record = (JOB, "--dir", tmp_path / "run"), tmp_path / "run" / "arithmetic.json"
    unbroken("reference", *job, "--revision", 1, *sets(steps=2))
    library = json.loads(record.read_text())["library"]
    with EtcdCluster(tmp_path, size=1) as etcd:
        for steps in (3, 4):
            line = "join", *job, "--workers", 1, "--etcd", etcd.endpoints, *sets(steps=steps)
            unbroken(*line, env={"UNBROKEN_TOKEN": "token"})
            assert json.loads(record.read_text())["library"] == f"{library} with a later version of Unbroken"


@pytest.mark.parametrize("case", ["an evaluation that carries a state", "an evaluation with running statistics"])
def test_a_run_of_the_first_revision_goes_on_though_its_evaluations_are_not_exact(case: str, tmp_path: Path) -> None:
    job = path("subtle"), "--dir", tmp_path, *sets(case=case)
    unbroken("reference", *job, "--revision", 1, *sets(steps=2))
    resumed = unbroken("run", *job, "--workers", 1, "--json", *sets(steps=6))
    assert resumed.all("finished") and "do not trust its held-out losses" in resumed.errors
    assert {event["loss"] for event in resumed.all("evaluated") if event["step"] > 2} == {None}
    unbroken("verify", tmp_path)
