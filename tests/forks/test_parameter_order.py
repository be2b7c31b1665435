"""`optimizer` gets the order of the uncut model. A stored run keeps the order that it began with."""

import subprocess
import sys
from pathlib import Path

import pytest
import torch

from tests.cutting.test_styles import cut, initial_state, plain_loop, whole_model
from tests.forks.forking import Forks, after_the_fork
from tests.jobs import by_position
from tests.support import inprocess
from tests.support.harness import JOBS, Bits, sets, unbroken
from tests.support.warm import Ended
from unbroken.agent.processes.fork_client import warm_environment
from unbroken.device.arithmetic import Arithmetic

JOB = JOBS / "by_position.py"
_AS_REVISION_5 = """
import unbroken.device.arithmetic
unbroken.device.arithmetic.REVISION = 5
from unbroken.cli.main import main
main()
"""


@pytest.mark.parametrize("recipe", ["by depth", "first apart", "in the step"])
def test_a_recipe_by_position_follows_the_plain_loop(recipe: str) -> None:
    job = by_position.job(recipe)
    expected = plain_loop(job, whole_model(job, initial_state(layered := cut(job))))
    torch.testing.assert_close([point[:2] for point in inprocess.train(layered)[0]], expected, rtol=1e-5, atol=1e-5)


def older_run(directory: Path, recipe: str, steps: int) -> Bits:
    line = "reference", JOB, "--dir", directory, "--json", *sets(recipe=recipe, steps=steps)
    command, environment = [sys.executable, "-c", _AS_REVISION_5, *map(str, line)], warm_environment(Arithmetic())
    return Ended(subprocess.check_output(command, env=environment, text=True), "").bits()


def test_a_stored_run_keeps_its_order_and_a_fork_of_it_gets_the_model_s(forks: Forks, tmp_path: Path) -> None:
    older = older_run(run := tmp_path / "run", "by depth", steps=2)
    new = forks.command("reference", JOB, "--dir", tmp_path / "new", "--json").bits()
    assert older[1][0] == new[1][0] and older[2][0] != new[2][0]
    forks.command("replay", run, "--step", 2, "--from-save", 0)
    fork = forks.command("reference", JOB, "--dir", tmp_path / "fork", "--json", "--init-from", run).bits()
    resumed = unbroken("run", JOB, "--dir", run, "--json", "--workers", 1, "--deadline", 60).bits()
    assert resumed == after_the_fork(older_run(tmp_path / "whole", "by depth", steps=4), 2)
    assert fork[3][0] == resumed[3][0] and fork[4][0] != resumed[4][0]


def test_a_fork_of_a_stored_run_takes_over_the_state_of_the_job_s_own_optimizer(forks: Forks, tmp_path: Path) -> None:
    older_run(run := tmp_path / "run", recipe := "own, in any order", steps=2)
    line = "reference", JOB, "--json", *sets(recipe=recipe)
    fork = forks.command(*line, "--dir", tmp_path / "fork", "--init-from", run)
    assert fork.bits() == after_the_fork(forks.command(*line, "--dir", tmp_path / "whole").bits(), 2)
