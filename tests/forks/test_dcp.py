"""torch.distributed.checkpoint, in and out. The judge is a plain loop that uses only PyTorch."""

import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_state_dict, set_state_dict
from torch.utils.data import default_collate

from tests.jobs import plain_twin
from tests.support.harness import JOBS, ROOT, Command, sets, unbroken
from unbroken.agent.init_from.dcp.reader import DcpReader
from unbroken.comm.settings import InitFrom
from unbroken.errors import Refused

JOB = JOBS / "plain_twin.py"
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class PlainLoop:
    def __init__(self, seed: int = 0, **arguments: Any) -> None:
        torch.manual_seed(seed)
        self.job, self.step = plain_twin.job(**arguments), 0
        self.model = nn.Sequential(*(build() for build in self.job.layers))
        if self.job.tied:
            self.model[-1].weight = self.model[0].tokens.weight
        self.optimizer = self.job.optimizer(list(self.model.named_parameters()))
        self.scheduler = self.job.lr_scheduler(self.optimizer)

    def train_to(self, last: int) -> dict[int, float]:
        losses, data = {}, self.job.dataset
        while self.step < last:
            positions = range(self.step * plain_twin.BATCH, (self.step + 1) * plain_twin.BATCH)
            inputs, targets = default_collate([data[position % len(data)] for position in positions])
            total, count = self.job.loss(self.model(inputs), targets)
            (total / count).backward()
            self.optimizer.step()
            self.optimizer.zero_grad()
            self.scheduler.step()
            self.step += 1
            losses[self.step] = total.item() / count
        return losses

    def state(self, flat: bool = False) -> dict[str, Any]:
        options = StateDictOptions(flatten_optimizer_state_dict=flat)
        model, optimizer = get_state_dict(self.model, self.optimizer, options=options)
        return {"model": model, "optimizer": optimizer}

    def load(self, folder: Path) -> None:
        """As docs/steering.md says."""
        state = self.state() | {"train_state": {"step": 0}}
        dcp.load(state, checkpoint_id=folder)
        self.step = state["train_state"]["step"]
        for _ in range(self.step):
            self.scheduler.step()
        set_state_dict(self.model, self.optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"])


def saved_at(step: int, folder: Path, **arguments: Any) -> PlainLoop:
    loop = PlainLoop(**arguments)
    loop.train_to(step)
    dcp.save(loop.state(), checkpoint_id=folder)
    return loop


def losses_of(command: Command) -> dict[int, float]:
    return {step: bits[0] for step, bits in command.bits().items()}


def reference(tmp_path: Path, source: object, *flags: object, status: int = 0) -> Command:
    return unbroken("reference", JOB, "--dir", tmp_path / "run", "--json", "--init-from", source, *flags, status=status)


def test_a_plain_loop_hands_over_to_a_cluster_that_loses_a_worker_and_takes_over_again(tmp_path: Path) -> None:
    uninterrupted = saved_at(5, tmp_path / "in").train_to(50)
    job, source = (JOB, *sets(steps=40)), f"{tmp_path / 'in'}@5"
    flags = "--dir", tmp_path / "cluster", "--json", "--workers", 3, "--stages", 3, "--init-from", source
    with Command("run", *job, *flags) as run:
        run.wait_for("step")
        os.kill(run.all("layout")[-1]["workers"][1]["pid"], signal.SIGKILL)
        run.wait()
    assert losses_of(run) == pytest.approx({step: uninterrupted[step] for step in range(6, 41)}, abs=1e-5)
    assert run.bits() == reference(tmp_path, source, *sets(steps=40)).bits()
    unbroken("verify", tmp_path / "cluster", "--against", tmp_path / "run")
    unbroken("export", tmp_path / "cluster", tmp_path / "out", "--dcp")
    successor = PlainLoop(seed=1)
    successor.load(tmp_path / "out")
    assert successor.train_to(50) == pytest.approx({step: uninterrupted[step] for step in range(41, 51)}, abs=1e-5)


@pytest.mark.parametrize("kind", ["sgd", "muon"])
def test_an_export_that_is_imported_again_goes_on_with_the_run_s_bits(tmp_path: Path, kind: str) -> None:
    job = JOB, *sets(kind=kind)
    whole = unbroken("reference", *job, "--dir", tmp_path / "whole", "--json")
    unbroken("reference", *job, *sets(steps=6), "--dir", tmp_path / "half")
    export = "export", tmp_path / "half", tmp_path / "out", "--dcp"
    assert "is not the run's job" in unbroken(*export, *sets(width=8), status=2).errors
    unbroken(*export)
    assert "already has files" in unbroken(*export, status=2).errors
    rest = reference(tmp_path, f"{tmp_path / 'out'}@6", *job[1:])
    assert rest.bits() == {step: bits for step, bits in whole.bits().items() if step > 6}


_SHARDED = """
import os, sys, torch.distributed as dist, torch.distributed.checkpoint as dcp
from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh
from tests.forks.test_dcp import PlainLoop
folder, rank = sys.argv[1], int(sys.argv[2])
dist.init_process_group("gloo", init_method=f"file://{folder}.ranks", rank=rank, world_size=2)
mesh, loop = init_device_mesh("cpu", (2,)), PlainLoop()
loop.train_to(4)
def sharded(state):
    return {k: distribute_tensor(v, mesh, [Shard(0)]) if getattr(v, "ndim", 0) else v for k, v in state.items()}
state = loop.state(flat=True)
beside = {"train_state": {"step": 4}, "lr_scheduler": {"last_epoch": 4}, "dataloader": {f"dp_rank_{rank}": b"x"}}
dcp.save(sharded(state["model"]) | {"optimizer": sharded(state["optimizer"])} | beside, checkpoint_id=folder)
dist.barrier()
os._exit(0)  # Gloo's teardown can abort a rank. Every file is whole by now.
"""


def test_a_checkpoint_in_torchtitan_s_form_that_two_ranks_have_sharded(tmp_path: Path) -> None:
    folder, env = tmp_path / "step-4", os.environ | {"GLOO_SOCKET_IFNAME": "lo"}
    ranks = [subprocess.Popen([sys.executable, "-c", _SHARDED, folder, rank], cwd=ROOT, env=env) for rank in "01"]
    assert [rank.wait() for rank in ranks] == [0, 0]
    assert "is of step 4" in reference(tmp_path, f"{folder}@3", status=2).errors
    expected = {step: loss for step, loss in PlainLoop().train_to(12).items() if step > 4}
    assert losses_of(reference(tmp_path, folder)) == pytest.approx(expected, abs=1e-5)


def test_only_the_weights_with_the_saved_buffer(tmp_path: Path) -> None:
    loop = PlainLoop(seed=3, scale=2.0)
    dcp.save({"app": {"model": loop.model.state_dict()}}, checkpoint_id=tmp_path / "in")
    assert "has no optimizer state" in reference(tmp_path, f"{tmp_path / 'in'}@5", status=2).errors
    run = reference(tmp_path, tmp_path / "in", "--weights-only", "--buffers", "saved")
    assert losses_of(run) == pytest.approx(loop.train_to(12), abs=1e-5)
    unbroken("verify", tmp_path / "run")
    saved_at(1, tmp_path / "other")
    assert "already holds a fork" in reference(tmp_path, tmp_path / "other", "--weights-only", status=2).errors


@pytest.mark.parametrize(
    ("saved", "message"),
    [
        ({"blocks": 4}, "the job's model lacks 4.norm.weight"),
        ({"width": 8}, "0.tokens.weight has the shape [32, 8] there and [32, 16] in the job"),
        ({"tied": False}, "the job ties 0.tokens.weight and 4.weight"),
        ({"kind": "sgd"}, "but that checkpoint has {'momentum_buffer'"),
        ({"scale": 2.0}, "other values than the checkpoint has for the buffers 0.scale"),
    ],
)
def test_a_checkpoint_of_another_job_is_refused(tmp_path: Path, saved: dict[str, Any], message: str) -> None:
    saved_at(2, tmp_path / "in", **saved)
    refused = reference(tmp_path, f"{tmp_path / 'in'}@2", status=2)
    assert message in refused.errors
    assert not (tmp_path / "run" / "run.json").exists()


def test_a_checkpoint_needs_its_step(tmp_path: Path) -> None:
    saved_at(2, tmp_path / "in")
    assert "say how many updates" in reference(tmp_path, tmp_path / "in", status=2).errors


@pytest.mark.parametrize("damage", [os.unlink, lambda path: os.truncate(path, 100)])
def test_a_damaged_file_is_refused(tmp_path: Path, damage: Callable[[Path], None]) -> None:
    saved_at(1, tmp_path)
    damage(next(tmp_path.glob("*.distcp")))
    with pytest.raises(Refused, match="damaged or incomplete"):
        DcpReader(InitFrom(str(tmp_path))).read({"": "model.1.linear.weight"})


class MakesFolder:
    def __init__(self, path: Path) -> None:
        self.path = path

    def __reduce__(self) -> tuple[object, ...]:
        return os.mkdir, (str(self.path),)


def test_no_code_in_a_checkpoint_is_run(tmp_path: Path) -> None:
    flag, made = InitFrom(str(tmp_path)), tmp_path / "made"
    dcp.save({"train_state": {"step": MakesFolder(made)}}, checkpoint_id=tmp_path)
    with pytest.raises(Refused):
        DcpReader(flag).read({"": "train_state.step"})
    dcp.save({"weight": torch.zeros(1000)}, checkpoint_id=(folder := tmp_path / "tensor"))
    torch.save(MakesFolder(made), next(folder.glob("*.distcp")), _use_new_zipfile_serialization=False)
    with pytest.raises(Refused, match="Weights only load failed"):
        DcpReader(InitFrom(str(folder))).read({"": "weight"})
    (tmp_path / ".metadata").write_bytes(pickle.dumps(MakesFolder(made)))
    with pytest.raises(Refused, match="mkdir"):
        DcpReader(flag)
    assert not made.exists()
