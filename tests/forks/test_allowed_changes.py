"""The changes that docs/checkpoints.md allows at a resume, and those of docs/steering.md that no other test makes."""

from pathlib import Path

from tests.device.test_arithmetic import needs_avx2
from tests.support.harness import Command, unbroken

JOB = '''
"""A job."""
import json, os, pathlib, torch, unbroken

def loss(output, target):
    total = (output - target).square().sum()
    return total, len(target)

def job():
    settings = json.loads((pathlib.Path(__file__).parent / "settings.json").read_text())
    rows = torch.tensor(json.loads(pathlib.Path(os.environ["ROWS"]).read_text())).view(-1, 2)
    [os.environ.get(name) for name in ("RANK", "HF_TOKEN", "GREETING")]
    data = torch.utils.data.TensorDataset(rows, rows)
    return unbroken.Job(
        layers=[lambda: torch.nn.Linear(2, 2)], dataset=data, loss=loss,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named]), learning_rate=lambda step: 0.01,
        global_batch=4, micro_batch=2, steps=2 * settings["epochs"],
    )
'''


def train(command: str, code: Path, directory: Path, edits: dict[str, str], *flags: object) -> Command:
    """With any edit, the variables, the data's path and the number of epochs differ too."""
    text, epochs = JOB, 2 if edits else 1
    for old, new in edits.items():
        assert text.count(old) == 1
        text = text.replace(old, new)
    code.mkdir(exist_ok=True)
    (code / "job.py").write_text(text)
    (code / "settings.json").write_text(f'{{"epochs":{" " * epochs}{epochs}}}')
    (code / "rows.dat").write_text(str([number / 32 for number in range(32)]))
    variables = {"ROWS": str(code / "rows.dat")} | dict.fromkeys(("RANK", "HF_TOKEN", "GREETING"), str(epochs))
    flags += ("--workers", 1, "--deadline", 60) if command == "run" else ()
    return unbroken(command, code / "job.py", "--dir", directory, "--json", *flags, env=variables)


def test_a_resume_with_every_allowed_change_has_the_bits_of_the_changed_job(tmp_path: Path) -> None:
    free = (
        "after_update=lambda *_: None, on_nonfinite='skip', data_files=[os.environ['ROWS']], unpinned_files=['a.log'],"
    )
    edits = {
        '"""A job."""': "# Other words.",
        "def job():": "torch._dynamo.config.recompile_limit = 300\ndef job( ):",
        "loss=loss,": f"loss=loss, {free}",
        "0.01,": "0.01 if step < 2 else 0.02,",
        "global_batch=4": "global_batch=lambda step: 4 if step < 3 else 6",
        "len(target)": "len(target), {'error': ((output - target).abs().sum(), 1)}",
    }
    train("run", tmp_path / "before", tmp_path / "run", {})
    resumed = train("run", tmp_path / "after", tmp_path / "run", edits)
    whole = train("reference", tmp_path / "after", tmp_path / "whole", edits).bits()
    assert resumed.bits() == {3: whole[3], 4: whole[4]}
    last = resumed.all("step")[-1]
    assert (last["count"], last["metrics"]["lr"]) == (6, 0.02) and last["metrics"]["error"] > 0
    unbroken("verify", tmp_path / "run")


@needs_avx2
def test_a_fork_may_change_its_order_collate_loss_evaluation_and_arithmetic(tmp_path: Path) -> None:
    edits = {
        "micro_batch=2": "micro_batch=4, shuffle=False, eval_dataset=data, eval_every=3",
        "loss=loss,": "loss=loss, collate=lambda rows: [32 * t for t in torch.utils.data.default_collate(rows)],",
        "len(target)": "target.numel(), {'first': (target[0, 0], 1)}",
    }
    train("reference", tmp_path / "before", parent := tmp_path / "parent", {})
    flags = "--init-from", parent, "--arithmetic", "portable", "--threads", 2
    fork = train("run", tmp_path / "after", tmp_path / "fork", edits, *flags)
    assert [(one["step"], one["count"], one["metrics"]["first"]) for one in fork.all("step")] == [
        (3, 8, 16),
        (4, 8, 24),
    ]
    assert [one["step"] for one in fork.all("evaluated")] == [3, 4]
    unbroken("verify", tmp_path / "fork")
