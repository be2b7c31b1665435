"""Every layout gives the reference's bits, and those agree with a plain PyTorch loop."""

import json
from collections import Counter
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.support import plain_loop
from tests.support.harness import GPT, Bits, Command, sets, unbroken
from tests.support.inprocess import load, path

Reference = Callable[..., Bits]
SMALL = {"blocks": 4, "width": 16, "heads": 2, "sequence": 12, "batch": 13, "micro_batch": 2, "warm_up": 2}
"""Seven micro-batches, the last of them short."""


class Shape(NamedTuple):
    workers: int
    stages: int
    schedule: str = "1f1b"
    exchange: str = "zeromq"

    def __str__(self) -> str:
        return f"{self.workers}-in-{self.stages}-{self.schedule}-{self.exchange}"


@pytest.fixture(scope="module")
def reference(tmp_path_factory: pytest.TempPathFactory) -> Reference:
    @cache
    def bits(job: Path, **arguments: object) -> Bits:
        return unbroken("reference", job, "--dir", tmp_path_factory.mktemp("r"), "--json", *sets(**arguments)).bits()

    return bits


def run(job: Path, directory: Path, shape: Shape, **arguments: object) -> Command:
    """Checks that the run had this shape, and no other, and lost nobody."""
    done = unbroken(
        *("run", job, "--dir", directory, "--json", "--deadline", 60, "--workers", shape.workers),
        *("--stages", shape.stages, "--max-stages", shape.stages),
        *("--schedule", shape.schedule, "--exchange", shape.exchange, *sets(**arguments)),
    )
    assert done.all("layout") and not done.all("evicted"), done.story()
    for layout in done.all("layout"):
        assert len({worker["pid"] for worker in layout["workers"]}) == shape.workers
        assert (len(dp_groups(layout)), layout["schedule"]) == (shape.stages, shape.schedule)
        apart = [layers for layers in dp_groups(layout) if layers[-1] - layers[0] >= len(layers)]
        assert bool(apart) == (shape.schedule in ("interleaved", "zb-v"))
    assert "Traceback" not in done.errors
    assert not any("keeps failing" in warning["message"] for warning in done.all("warning")), "it fell back to ZeroMQ"
    return done


def dp_groups(layout: dict) -> Counter[tuple[int, ...]]:
    return Counter(tuple(worker["layers"]) for worker in layout["workers"])


GRID = [
    Shape(workers, stages, schedule, exchange)
    for workers, stages in [(1, 1), (4, 4), (4, 1), (12, 4), (7, 3), (4, 2)]
    for schedule, exchange in [("gpipe", "torch"), ("1f1b", "zeromq")]
]


TORCH_GRID = [Shape(7, 3, "1f1b", "torch-grid"), Shape(14, 1, "1f1b", "torch-grid")]
"""Fourteen stand in several rows, some of them with one member too many."""
SCHEDULES = [
    Shape(4, 2, "interleaved"),
    Shape(5, 2, "interleaved", "torch"),
    Shape(7, 3, "zb-h1"),
    Shape(3, 3, "zb-v"),
    Shape(5, 2, "zb-v", "torch-grid"),
    Shape(3, 3, "zb-h1", "torch"),
]


@pytest.mark.parametrize(
    "shape", [*GRID, *TORCH_GRID, *SCHEDULES, Shape(7, 3, "gpipe"), Shape(7, 3, "1f1b", "torch"), Shape(14, 1)], ids=str
)
def test_gpt_with_dropout_clipping_and_a_tie(shape: Shape, reference: Reference, tmp_path: Path) -> None:
    """With one stage the tied weights are on one worker, and with more they are apart."""
    arguments = SMALL | {"steps": 6, "dropout": 0.1, "tied": True, "clip_norm": 0.5}
    done, expected = run(GPT, tmp_path, shape, **arguments), reference(GPT, **arguments)
    assert done.bits() == expected and len(expected) == 6
    assert all(norm > 0.5 for _, norm, _, _ in expected.values())
    assert len({bits[3] for bits in expected.values()}) == 6
    if shape[:2] == (12, 4):
        assert min(dp_groups(done.all("layout")[0]).values()) > 1


def test_gpt_agrees_with_a_plain_loop(tmp_path: Path) -> None:
    arguments = SMALL | {"steps": 20, "tied": True, "rate": 0.01}
    bits = run(path("plain_gpt"), tmp_path, Shape(4, 2), **arguments).bits()
    assert plain_loop.disagreements(bits.values(), plain_loop.train(load("plain_gpt", **arguments))) == []


@pytest.mark.parametrize("shape", [Shape(5, 5, "gpipe"), Shape(10, 5, "1f1b", "torch"), Shape(5, 1)], ids=str)
def test_awkward_text(shape: Shape, reference: Reference, tmp_path: Path) -> None:
    """Cut at every layer, or with more replicas than micro-batches."""
    done = run(path("text"), tmp_path, shape, chance=True)
    assert done.bits() == reference(path("text"), chance=True)
    assert "not ours" in done.errors and "not ours" not in done.output


def test_awkward_text_agrees_with_a_plain_loop(reference: Reference, tmp_path: Path) -> None:
    bits = run(path("text"), tmp_path, Shape(7, 3, "gpipe", "torch")).bits()
    assert plain_loop.disagreements(bits.values(), plain_loop.train(load("text"))) == []
    assert bits == reference(path("text"))


@pytest.mark.parametrize(
    ("name", "arguments", "first", "second"),
    [
        ("optimizers", {}, Shape(6, 3, "gpipe"), Shape(4, 2, "1f1b", "torch")),
        ("optimizers", {"only": "SparseAdam"}, Shape(3, 3), Shape(3, 1)),
        ("images", {"types": "bfloat16 float64 complex64 float16 complex128"}, Shape(7, 7), Shape(3, 1, "gpipe")),
        ("images", {"types": "bfloat16 float64 complex128"}, Shape(2, 1, "1f1b", "torch"), Shape(8, 5, "gpipe")),
        ("images", {"types": "float64 float32"}, Shape(3, 1, "1f1b", "torch-grid"), Shape(4, 2, "interleaved")),
        ("text", {"chance": True}, Shape(2, 1), Shape(5, 3)),
        ("edges", {"edge": "an optimizer that remembers"}, Shape(3, 3), Shape(2, 1)),
        ("edges", {"edge": "an optimizer of optimizers"}, Shape(2, 1), Shape(2, 2)),
        ("edges", {"edge": "an optimizer that goes through its state"}, Shape(1, 1), Shape(2, 1)),
    ],
    ids=lambda value: str(value) if isinstance(value, str | Shape) else "",
)
def test_state_survives_a_checkpoint_and_another_layout(
    name: str, arguments: dict[str, object], first: Shape, second: Shape, reference: Reference, tmp_path: Path
) -> None:
    before = run(path(name), tmp_path, first, steps=4, **arguments).bits()
    after = run(path(name), tmp_path, second, steps=12, **arguments).bits()
    assert list(after) == list(range(5, 13))
    assert before | after == reference(path(name), steps=12, **arguments)
    if (name, arguments) == ("optimizers", {}):
        expected = plain_loop.train(load(name, steps=12), each_layer=True)
        assert plain_loop.disagreements((before | after).values(), expected) == []


@pytest.mark.parametrize(
    ("edge", "shape"),
    [
        ("one example, one short micro-batch", Shape(6, 3)),
        ("nothing to train", Shape(4, 2, "gpipe", "torch")),
        ("no gradient crosses", Shape(4, 3)),
    ],
    ids=str,
)
def test_edges(edge: str, shape: Shape, reference: Reference, tmp_path: Path) -> None:
    assert run(path("edges"), tmp_path, shape, edge=edge).bits() == reference(path("edges"), edge=edge)


@pytest.mark.parametrize("exchange", ["zeromq", "torch-grid"])
def test_gradients_of_several_segments_and_two_threads(exchange: str, tmp_path: Path) -> None:
    job = [path("large"), *sets(log=str(tmp_path / "built"), layers=2, width=1201), "--threads", 2, "--json"]
    expected = unbroken("reference", *job, "--dir", tmp_path / "reference").bits()
    flags = ("--workers", 3, "--max-stages", 1, "--deadline", 60, "--exchange", exchange)
    done = unbroken("run", *job, "--dir", tmp_path / "run", *flags)
    assert done.bits() == expected and dp_groups(done.all("layout")[-1]) == {(0, 1): 3}


def test_each_epoch_uses_each_example_once(tmp_path: Path) -> None:
    """The job's own log shows that the history is what the first stage was really given."""
    log, size, batch, steps = tmp_path / "log", 23, 5, 14
    run(path("logged"), tmp_path / "run", Shape(5, 2), log=str(log), size=size, batch=batch, steps=steps)
    history = unbroken("history", tmp_path / "run", "--examples").all("step")
    used = [index for event in history for index in event["examples"]]
    epochs = [used[start : start + size] for start in range(0, 3 * size, size)]
    assert [sorted(epoch) for epoch in epochs] == [list(range(size))] * 3
    assert len(set(map(tuple, epochs))) == 3 and len(used) == steps * batch
    seen = [json.loads(line) for line in log.read_text().splitlines()]
    workers = {
        worker["pid"] for event in unbroken("history", tmp_path / "run").all("layout") for worker in event["workers"]
    }
    assert Counter(index for pid, indices in seen if pid in workers for index in indices) == Counter(used)
