"""The walk-throughs of docs/steering.md and docs/huggingface.md work as written."""

import re
import shlex
from pathlib import Path

import pytest
import torch

from tests.support.harness import ROOT, sets, unbroken
from tests.test_docs import LORA, SPIKE, Recipe, blocks
from unbroken.errors import Refused
from unbroken.integrations.huggingface.source import find_folder


@pytest.fixture
def in_the_repository(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    monkeypatch.chdir(tmp_path)


def follow(recipe: Recipe, *flags_of_run: object) -> dict:
    """Runs the recipe's commands and its Python block. Returns the variables of the latter."""
    variables: dict = {}
    for _, name, *words in map(shlex.split, recipe.commands()):
        unbroken(name, *words, *(flags_of_run if name == "run" else ()))
    (code,) = (block for block in blocks(recipe.page, "python") if re.search(recipe.pattern, block))
    exec(code, variables)
    return variables


def steps_of(run: object) -> dict[int, dict]:
    return {event["step"]: event for event in unbroken("history", run, "--examples").all("step")}


@pytest.mark.usefixtures("in_the_repository")
def test_a_fork_goes_past_the_spike_and_generates_text(capsys: pytest.CaptureFixture) -> None:
    follow(SPIKE)
    parent, fork = steps_of("runs/spike"), steps_of("runs/calm")
    assert parent[43]["loss"] > 2 * parent[42]["loss"] and list(fork) == list(range(41, 81))
    assert max(event["loss"] for event in fork.values()) < 1.3 * parent[40]["loss"]
    assert fork[41]["examples"] == parent[44]["examples"]
    assert (parent[41]["metrics"]["lr"], fork[41]["metrics"]["lr"]) == (0.01, 0.005)
    text = capsys.readouterr().out
    assert text.startswith("def ") and text.isascii() and len(text) == 65


@pytest.mark.usefixtures("in_the_repository")
def test_the_adapter_of_a_chat_model_loads_in_peft() -> None:
    assert len((ROOT / "examples/lora.py").read_text().splitlines()) <= 25
    try:
        find_folder("HuggingFaceTB/SmolLM2-135M-Instruct", weights=True)
    except Refused as error:
        pytest.skip(str(error))
    variables = follow(LORA, *sets(steps=3))
    model, inputs = variables["model"], variables["inputs"]
    with torch.no_grad():
        trained = model(**inputs, labels=inputs["input_ids"]).loss
        with model.disable_adapter():
            assert trained < model(**inputs, labels=inputs["input_ids"]).loss - 0.05
