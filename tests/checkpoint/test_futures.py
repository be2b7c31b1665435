"""A resume may change the future of the schedule, of a mixture's weights and of the evaluation, but no trained step."""

import os
import signal
from pathlib import Path

import numpy
import pytest
from msgspec.structs import replace

from tests.support.fault_trial import Trial, pids
from tests.support.harness import JOBS, Command, sets, unbroken
from tests.support.servers import EtcdCluster
from unbroken.checkpoint import catalog
from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.records.logs import Evidence, read_evidence
from unbroken.checkpoint.store import open_store
from unbroken.job import load_job
from unbroken.numerics import reference
from unbroken.numerics.model import empty_model
from unbroken.observe.promises import Promise
from unbroken.observe.replay import _contradictions
from unbroken.observe.verify import verify

JOB = """
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import TensorDataset
from unbroken import Job
from unbroken.data import Mixture

DECAY_FROM = 1000

def examples(count, seed):
    rows = torch.randn(count, 8, generator=torch.Generator().manual_seed(seed))
    return TensorDataset(rows, rows.sin())

def factor(step):
    return min(1, (step + 1) / 3) if step < DECAY_FROM else 0.5 / (1 + step - DECAY_FROM)

def job(steps=8, seed=0):
    return Job(
        layers=[lambda: nn.Sequential(nn.Linear(8, 8), nn.Dropout(0.1))] * 2,
        dataset=Mixture([examples(40, 1), examples(30, 2)], [1, 1]),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.AdamW([p for _, p in named], lr=0.01),
        lr_scheduler=lambda optimizer: LambdaLR(optimizer, factor),
        eval_dataset=examples(6, 3), eval_every=4,
        global_batch=4, micro_batch=2, steps=steps,
    )
"""
SCHEDULER = "lambda optimizer: LambdaLR(optimizer, factor)"
ADAMW = "torch.optim.AdamW([p for _, p in named], lr=0.01)"
MUON = """[
            torch.optim.Muon([p for _, p in named if p.ndim == 2], lr=0.01),
            torch.optim.AdamW([p for _, p in named if p.ndim < 2], lr=torch.tensor(0.01)),
        ]"""
OWN_CLASSES = """
class Signs(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.01})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for p in group["params"]:
                mean = self.state[p].setdefault("mean", torch.zeros_like(p)).lerp_(p.grad, 0.1)
                p.sub_(mean.sign(), alpha=group["lr"])

class Halving(torch.optim.lr_scheduler.LRScheduler):
    def __init__(self, optimizer, start):
        self.start = start
        super().__init__(optimizer)

    def get_lr(self):
        return [group["lr"] / (2 if self.last_epoch >= self.start else 1) for group in self.optimizer.param_groups]

def job("""


def edit(text: str, *pairs: str) -> str:
    for old, new in zip(pairs[::2], pairs[1::2], strict=True):
        assert old in text, old
        text = text.replace(old, new)
    return text


def decaying(text: str, step: int) -> str:
    return edit(text, "DECAY_FROM = 1000", f"DECAY_FROM = {step}")


def sequential(step: int | None) -> str:
    phases = "LinearLR(o, 0.1, total_iters=3), LambdaLR(o, lambda _: 1)"
    names = "LambdaLR, LinearLR, SequentialLR" + ", CosineAnnealingLR" * bool(step)
    phases, milestones = (f"{phases}, CosineAnnealingLR(o, 8)", [3, step]) if step else (phases, [3])
    scheduler = f"lambda o: SequentialLR(o, [{phases}], {milestones})"
    return edit(JOB, SCHEDULER, scheduler, "import LambdaLR", f"import {names}")


def wsd(decay: int) -> str:
    arguments = f"num_warmup_steps=3, num_decay_steps={decay}, num_training_steps=steps"
    imported = "from transformers import get_wsd_schedule\nimport torch"
    return edit(JOB, SCHEDULER, f"lambda o: get_wsd_schedule(o, {arguments})", "import torch", imported)


def halving(step: int) -> str:
    own = edit(JOB, "\ndef job(", OWN_CLASSES, ADAMW, "Signs([p for _, p in named])")
    return edit(own, SCHEDULER, f"lambda optimizer: Halving(optimizer, {step})")


def mixing(text: str, position: int) -> str:
    return edit(text, "[1, 1]", f"lambda position: [1, 1] if position < {position} else [1, 4]")


def evaluating_more(text: str) -> str:
    held_out = "    old, new = examples(5, 3), examples(6, 4)\n    return Job("
    return edit(text, "examples(6, 3), eval_every=4", "dict(a=old, b=new), eval_every=2", "    return Job(", held_out)


def train(folder: Path, text: str, *flags: object, name: str = "run", status: int = 0, **arguments: object) -> Command:
    (job := folder / "job.py").write_text(text)
    words = ("run", job, "--workers", 1, "--deadline", 60, "--keep-every", 4) if name == "run" else ("reference", job)
    return unbroken(*words, "--dir", folder / name, "--json", *flags, *sets(**arguments), status=status)


def warnings_of(command: Command) -> str:
    return " ".join(event["message"] for event in command.all("warning"))


def assert_like_the_reference(run: Path, reference: Path) -> str:
    """Also the optimizers' and the schedulers' last state must be the same."""
    result = verify(str(run), str(reference))
    assert result.ok, str(result)
    stores = [open_store(str(one)) for one in (run, reference)]
    ours, theirs = (catalog.read_manifest(store, catalog.newest_step(store)) for store in stores)
    assert (ours.step, ours.layer_states) == (theirs.step, theirs.layer_states)
    return str(result)


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


SCHEDULES = {
    "constant": (JOB, decaying(JOB, 7), decaying(JOB, 8)),
    "sequential": (sequential(None), sequential(6), sequential(8)),
    "transformers": (wsd(0), wsd(8), wsd(6)),
    "muon": tuple(
        edit(text, ADAMW, MUON) for text in (JOB, decaying(JOB, 7), edit(decaying(JOB, 8), "0.5 /", "0.3 /"))
    ),
    "own classes": (halving(1000), halving(7), halving(8)),
}
"""A job, one that changes the last of its eight steps, and one that changes only later ones."""


@pytest.mark.parametrize("name", SCHEDULES)
def test_a_resume_may_choose_its_decay(tmp_path: Path, name: str) -> None:
    first, too_early, decayed = SCHEDULES[name]
    train(tmp_path, first)
    before = contents(tmp_path / "run")
    refusal = train(tmp_path, too_early, steps=14, status=2).errors
    assert "lr_scheduler gives step 8 other rates" in refusal and refusal.count("\n  - ") == 1
    assert contents(tmp_path / "run") == before
    resumed = train(tmp_path, decayed, steps=14)
    assert "changes lr_scheduler after step 8" in warnings_of(resumed)
    whole = train(tmp_path, decayed, name="whole", steps=14)
    assert [step["metrics"] for step in resumed.all("step")] == [step["metrics"] for step in whole.all("step")[8:]]
    assert "changed lr_scheduler after step 8" in assert_like_the_reference(tmp_path / "run", tmp_path / "whole")
    unbroken("replay", tmp_path / "run", "--step", 9, "--from-save", 4)
    gone_back = train(tmp_path, decayed, "--from-save", 4, steps=14)
    assert min(gone_back.bits()) == 5 and "changes" not in warnings_of(gone_back)
    assert_like_the_reference(tmp_path / "run", tmp_path / "whole")


def test_verify_still_fails_a_replica_that_differs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Two schedulers train steps 5 to 8, and leave different states."""
    train(tmp_path, JOB)
    train(tmp_path, decaying(JOB, 8), steps=10)
    train(tmp_path, decaying(JOB, 8), "--from-save", 4, steps=10)
    records = list(read_evidence(open_store(directory := str(tmp_path / "run"))))
    assert verify(directory).ok

    def differing(step: int, part: str) -> Evidence:
        sound = max((one for one in records if one.step == step), key=lambda one: one.generation)
        return replace(sound, after={name: replace(one, **{part: "0" * 32}) for name, one in sound.after.items()})

    for step, part in ((3, "state"), (6, "weights"), (6, "state"), (9, "state")):
        doctored = [*records, differing(step, part)]
        for module in ("verify", "revisions"):
            monkeypatch.setattr(f"unbroken.observe.{module}.read_evidence", lambda _, doctored=doctored: doctored)
        assert any(f"after step {step}," in text for text in verify(directory).findings[Promise.REPLICAS])

    latest = max(one.generation for one in records)
    for step, field, promise in ((7, "before", Promise.MEMBERSHIP), (8, "after", Promise.CHECKPOINTS)):
        (sound,) = (one for one in records if (one.step, one.generation) == (step, latest))
        states = {name: replace(one, state="0" * 32) for name, one in getattr(sound, field).items()}
        doctored = [replace(one, **{field: states}) if one is sound else one for one in records]
        for module in ("verify", "revisions"):
            monkeypatch.setattr(f"unbroken.observe.{module}.read_evidence", lambda _, doctored=doctored: doctored)
        assert any(f"step {step}" in text for text in verify(directory).findings[promise])


def test_a_checkpoint_s_next_rate_follows_steps_from_a_file_of_settings(tmp_path: Path) -> None:
    loaded = f"import json\nSTEPS = DECAY_FROM = json.load(open('{tmp_path}/settings.json'))['steps']"
    text = edit(JOB, "DECAY_FROM = 1000", loaded, "steps=steps", "steps=STEPS")
    for steps, name in ((4, "run"), (8, "run"), (8, "whole")):
        (tmp_path / "settings.json").write_text(f'{{"steps": {steps}}}')
        train(tmp_path, text, name=name)
    assert_like_the_reference(tmp_path / "run", tmp_path / "whole")


def test_replay_compares_the_moments_of_a_worker_with_an_earlier_schedule(tmp_path: Path) -> None:
    """The worker has a wrong moment after its last update, which no weight shows yet."""
    (job := tmp_path / "job.py").write_text(JOB)
    model = empty_model(load_job(job, []))
    *_, (step, before, after, _) = reference.train(model)
    sound = Evidence("worker", 8, 1, before, after, {}, {}, learned=model.learned_hashes(after))
    assert not list(_contradictions(step, after, [sound], model, rescheduled=2))
    moment = next(tensor for name, tensor in model.layer_states["1"].state().items() if name.endswith("exp_avg"))
    moment.neg_()
    flawed = replace(sound, after=model.digests(), learned=model.learned_hashes(after))
    moment.neg_()
    (found,) = _contradictions(step, model.digests(), [flawed], model, rescheduled=2)
    assert found == "worker had a different state of layer 1"


def test_all_three_change_at_once_and_the_tools_follow(tmp_path: Path) -> None:
    train(tmp_path, sequential(None))
    before = contents(tmp_path / "run")
    refusal = train(tmp_path, mixing(sequential(None), 29), steps=14, status=2).errors
    assert "differs only from position 32 on" in refusal and contents(tmp_path / "run") == before
    changed = evaluating_more(mixing(sequential(8), 32))
    resumed, whole = train(tmp_path, changed, steps=14), train(tmp_path, changed, name="whole", steps=14)
    assert "lr_scheduler and the weights of the Mixture and the evaluation" in warnings_of(resumed)
    ours, theirs = ([(e["step"], e["name"], e["loss"]) for e in one.all("evaluated")] for one in (resumed, whole))
    assert ours == theirs[-8:]
    assert_like_the_reference(tmp_path / "run", tmp_path / "whole")
    assert warnings_of(unbroken("history", tmp_path / "run")) == warnings_of(resumed)
    unbroken("replay", tmp_path / "run", "--step", 10, "--from-save", 4)
    train(tmp_path, changed, "--init-from", f"{tmp_path / 'run'}@12", name="fork", steps=14)
    assert_like_the_reference(tmp_path / "fork", tmp_path / "whole")
    train(tmp_path, changed, "--from-save", 4, steps=14)
    assert_like_the_reference(tmp_path / "run", tmp_path / "whole")
    # The first weights are now a change of the past.
    assert "another example" in train(tmp_path, evaluating_more(sequential(8)), steps=16, status=2).errors


@pytest.mark.parametrize("stages", [1, 3])
def test_a_cluster_takes_a_new_future_through_faults_and_turns_the_old_job_away(
    tmp_path: Path, stages: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """With one stage the replicas go on. With three, a fault has the old checkpoint loaded again."""

    def trapped(text: str) -> str:
        text = edit(text, "import torch\n", "import os, torch, traps\n", "] * 2,", "] * 3,")
        text = edit(text, "seed=0):\n", "seed=0):\n    traps.install(steps)\n")
        return edit(text, "steps=steps,", "steps=steps, unpinned_files=os.environ.get('TRAPS'),")

    monkeypatch.setenv("PYTHONPATH", str(JOBS))
    (job := tmp_path / "job.py").write_text(first := trapped(sequential(None)))
    with EtcdCluster(tmp_path / "etcd", 1) as etcd, Trial(tmp_path, "--stages", stages, job=job, steps=60) as trial:
        hosts = [trial.join(etcd.endpoints, 1) for _ in range(3)]
        hosts[0].wait_for("step", lambda step: step["step"] >= 5)
        for host in hosts:
            host.process.terminate()
        for host in hosts:
            host.wait(128 + signal.SIGTERM)
        saved = catalog.newest_step(open_store(str(trial.directory)))
        job.write_text(changed := trapped(evaluating_more(mixing(sequential(saved), 4 * saved))))
        with trial.gate(saved + 1):
            host = trial.join(etcd.endpoints, 3)
            victim = min(pids(host.wait_for("layout", lambda layout: len(pids(layout)) == 3)))
            job.write_text(first)
            refusal = trial.join(etcd.endpoints, 1).wait(2).errors
            assert "differs from that of the hosts that are training, in lr_scheduler and the weights" in refusal
            job.write_text(changed)
            os.kill(victim, signal.SIGKILL)
            host.wait_for("layout", lambda layout: victim not in pids(layout))
            trap = trial.arm("applying", "kill")
        trap.fired()
        trial.finish(host)
    assert f"after step {saved}." in warnings_of(host)
    assert len(host.all("restored")) > 1 or stages == 1


def test_an_evaluation_may_be_added_be_given_other_files_and_be_dropped(tmp_path: Path) -> None:
    for seed, name in enumerate(("train", "web", "code")):
        numpy.random.default_rng(seed).integers(0, 8, 200 + 40 * seed).astype("uint16").tofile(tmp_path / f"{name}.bin")
    shards = f"TokenShards('{tmp_path}/%s.bin', 8, 'uint16')"
    plain = edit(
        JOB,
        *("Mixture([examples(40, 1), examples(30, 2)], [1, 1])", shards % "train", "import Mixture"),
        *("import TokenShards", "nn.Sequential(nn.Linear(8, 8), nn.Dropout(0.1))] * 2", "nn.Embedding(8, 1)]"),
        *("(output - target)", "(output[..., 0] - target)"),
        *("eval_dataset=examples(6, 3), eval_every=4,", "# Evaluation."),
    )
    train(tmp_path, plain, steps=4)
    for steps, name in ((8, "web"), (12, "code")):
        text = edit(plain, "# Evaluation.", f"eval_dataset={shards % name}, eval_every=4,")
        assert [event["step"] for event in train(tmp_path, text, steps=steps).all("evaluated")] == [steps - 4, steps]
    assert not train(tmp_path, plain, steps=14).all("evaluated")
    train(tmp_path, plain, name="whole", steps=14)
    assert_like_the_reference(tmp_path / "run", tmp_path / "whole")


@pytest.mark.parametrize("flags", [("--from-save", 4), ()])
def test_verify_takes_no_earlier_evaluation_for_one_that_a_changed_job_has_lost(
    tmp_path: Path, flags: tuple[object, ...]
) -> None:
    train(tmp_path, JOB, steps=12)
    earlier = set((tmp_path / "run/history").iterdir())
    train(tmp_path, evaluating_more(JOB), *flags, steps=12)
    assert verify(str(tmp_path / "run"), None).ok
    for log in set((tmp_path / "run/history").iterdir()) - earlier:
        lines = log.read_text().splitlines(keepends=True)
        lost = [line for line in lines if line.startswith('{"event":"evaluated"') and '"step":12,' in line]
        log.write_text("".join(line for line in lines if line not in lost))
    assert "lacks the evaluation of step 12" in str(verify(str(tmp_path / "run"), None))


@pytest.mark.parametrize(
    "old, new, cause",
    [
        ("rows.sin()", "rows.cos()", "the data set differs"),
        ("Dropout(0.1)", "Dropout(0.1, inplace=False)", "the code of the job file has changed"),
        ("lr=0.01", "lr=0.01, eps=1e-3", "the optimizer of layer 0"),
        (SCHEDULER, f"lambda o: o.register_step_pre_hook(print) and ({SCHEDULER})(o)", "lr_scheduler has changed"),
        (SCHEDULER, "lambda o: LambdaLR(o, lambda s: factor(s) * bool(o.param_groups[0]['params']))", "lr_scheduler"),
    ],
)
def test_a_new_future_lets_no_other_edit_in(tmp_path: Path, old: str, new: str, cause: str) -> None:
    train(tmp_path, JOB, name="reference")
    edited = evaluating_more(edit(decaying(JOB, 8), old, new))
    assert cause in train(tmp_path, edited, name="reference", steps=12, status=2).errors


def test_a_future_may_be_chosen_in_a_default_or_be_written_with_a_slash(tmp_path: Path) -> None:
    decay = "lambda optimizer: LambdaLR(optimizer, lambda step: 1 if step < decay_at else 0.5)"
    weights = "lambda position: [1, 1] if position < 40 else [int(part) for part in late.split('/')]"
    text = edit(JOB, "seed=0", "decay_at=10**9, late='50/50'", SCHEDULER, decay, "[1, 1]", weights)
    train(tmp_path, text, name="reference")
    assert "step" in train(tmp_path, edit(text, "10**9", "2**2"), name="reference", steps=12, status=2).errors
    resumed = train(tmp_path, edit(text, "10**9", "3**2"), name="reference", steps=12, late="90/10")
    assert "lr_scheduler and the weights of the Mixture" in warnings_of(resumed)


def test_a_run_that_pinned_no_future_gets_one_at_its_next_start(tmp_path: Path) -> None:
    train(tmp_path, JOB)
    pin, bits = tmp_path / "run/texts/0.json", tmp_path / "run/arithmetic.json"
    store = open_store(str(tmp_path / "run"))
    records = {path: checked_json.read(store, str(path.relative_to(tmp_path / "run")), dict) for path in (pin, bits)}
    del records[pin]["job"]["future"], records[bits]["without_schedule"]
    for text in records[pin]["job"]["texts"].values():
        del text["freer"]
    for path, record in records.items():
        path.write_bytes(checked_json.encode({key: value for key, value in record.items() if key != "checksum"}))
    assert "has changed" in train(tmp_path, decaying(JOB, 10), steps=10, status=2).errors
    train(tmp_path, JOB)
    train(tmp_path, decaying(JOB, 8), steps=10)
    train(tmp_path, decaying(JOB, 8), name="whole", steps=10)
    assert_like_the_reference(tmp_path / "run", tmp_path / "whole")
