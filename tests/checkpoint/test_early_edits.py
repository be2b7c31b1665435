"""A job may be edited if its run has ended before the first checkpoint. No state of the old job may reach the new."""

from types import SimpleNamespace
from typing import Any

import pytest

from tests.checkpoint.test_capacity import written
from tests.checkpoint.test_timelines import seq
from tests.simulation.store import Files
from unbroken.checkpoint import attempts, forgotten, ledger
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import End, Launch
from unbroken.checkpoint.records.run import Status, _match_texts, write_status
from unbroken.errors import Refused, Superseded
from unbroken.preflight.texts.changes import JobTexts, Text


def start(store: Any, cap: str) -> None:
    texts = JobTexts({"--set cap": Text("argument", cap, "a value", (cap,), cap)}, steps=60)
    _match_texts(store, SimpleNamespace(file=None, first_step=0), SimpleNamespace(texts=texts), None, [])


def stopped_at_step_8() -> Files:
    start(store := Files(), "10")
    Ledger(store).append(Launch("first", 1.0, ""), End("stopped", 2.0, 1, 8, 60, 0))
    return store


def test_an_edit_is_refused_if_the_other_hosts_have_trained_on() -> None:
    store = stopped_at_step_8()
    status = Status(3.0, "training", "", 20, 60, 1.0, 0, None, {}, {}, "b", "b:1", "", generation=2, launch="first")
    write_status(store, status)
    with pytest.raises(Refused, match="cap is 10 in the run and 20 here"):
        start(store, "20")
    start(store, "10")
    assert Ledger(store, "first").read().launch


def test_frozen_hosts_lose_the_run_to_an_edit() -> None:
    start(store := stopped_at_step_8(), "20")
    with pytest.raises(Superseded):
        Ledger(store, "first").read()


def test_an_edit_leaves_a_new_launch_that_has_had_no_worker() -> None:
    Ledger(store := stopped_at_step_8()).append(Launch("second", 3.0, "", metrics=None))
    start(store, "20")
    assert Ledger(store, "second").read().launch


@pytest.mark.parametrize("cap", ["10", "20"])
def test_only_the_same_job_takes_an_uncommitted_checkpoint(cap: str, monkeypatch: pytest.MonkeyPatch) -> None:
    manifest = written(store := stopped_at_step_8(), 8, seq(0, 8))
    attempts._write_manifest(Ledger(store), ledger.read(store), manifest, seq(0, 8))
    history = SimpleNamespace(steps={8: SimpleNamespace(hash=manifest.hash)})
    monkeypatch.setattr(forgotten.logs, "read_recorded_results", lambda *_: history)
    start(store, cap)
    assert forgotten.commit_the_rest(store, ledger.read(store)) == (cap == "10")
