"""The float32 tree gives the same bits on any layout and any quotas, and means what the integer sum means."""

import os
import random
import signal
from pathlib import Path

import pytest
import torch

from tests.harness import GPT, Command, sets, unbroken
from tests.inprocess import path
from tests.test_layouts import SMALL
from tests.trial import pids, settled
from unbroken.exact.tree import Node, Tree, fold

TIED = (GPT, *sets(**SMALL | {"steps": 6, "dropout": 0.1, "tied": True, "clip_norm": 0.5, "batch": 45}))
TEXT = (path("text"), *sets(chance=True))
FLAGS = ("--sum", "fp32-tree", "--json")


@pytest.mark.parametrize("seed", range(40))
def test_any_dealing_and_any_order_give_the_same_bits(seed: int) -> None:
    chance, generator = random.Random(seed), torch.Generator().manual_seed(seed)
    count = chance.randint(1, 70)
    tree = Tree(count)
    leaves = [tree.leaf(use, m) for use in (0, 5) for m in range(count) if chance.random() < 0.9 or not m]
    gradients = {leaf: torch.randn(50, generator=generator) for leaf in leaves}
    expected = fold({leaf: values.clone() for leaf, values in gradients.items()})
    assert torch.allclose(expected, sum(gradients.values()), atol=1e-4)
    workers: list[dict[Node, torch.Tensor]] = [{} for _ in range(chance.randint(1, 5))]
    for leaf in chance.sample(leaves, len(leaves)):
        tree.insert(chance.choice(workers), leaf, gradients[leaf])
    assert torch.equal(fold({node: values for sums in workers for node, values in sums.items()}), expected)


@pytest.mark.parametrize(
    ("job", "workers", "stages", "schedule"),
    [(TIED, 7, 3, "1f1b"), (TIED, 14, 1, "1f1b"), (TIED, 5, 2, "zb-v"), (TIED, 2, 2, "gpipe"), (TEXT, 7, 3, "1f1b")],
)
def test_a_run_has_the_references_bits(job: tuple, workers: int, stages: int, schedule: str, tmp_path: Path) -> None:
    expected = unbroken("reference", *job, *FLAGS, "--dir", tmp_path / "reference").bits()
    shape = ("--workers", workers, "--stages", stages, "--max-stages", stages, "--schedule", schedule)
    assert unbroken("run", *job, *FLAGS, "--dir", tmp_path / "run", "--deadline", 60, *shape).bits() == expected
    if stages == 1:
        integers = unbroken("reference", *job, "--json", "--dir", tmp_path / "integers").bits()
        assert integers != expected
        for step, bits in expected.items():
            assert bits[:2] == pytest.approx(integers[step][:2], rel=1e-4)


def test_a_death_changes_no_bit(tmp_path: Path) -> None:
    job = (*TIED, *sets(steps=30), *FLAGS)
    with Command("run", *job, "--dir", tmp_path / "run", "--workers", 4, "--max-stages", 1) as run:
        os.kill(min(pids(settled(run, 4))), signal.SIGKILL)
        expected = unbroken("reference", *job, "--dir", tmp_path / "reference").bits()
        run.wait_for("finished")
        assert run.all("evicted") and run.bits() == expected
