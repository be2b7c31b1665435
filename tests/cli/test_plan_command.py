"""`unbroken plan`. After a planner change, `python -m tests.cli.test_plan_command` updates the pages' output."""

import json
import re
from pathlib import Path

import pytest

from tests.support.harness import GPT, ROOT, Command, sets, unbroken

DESCRIPTION = ROOT / "docs" / "projection.toml"
EXAMPLES_BY_PAGE = {ROOT / "docs" / "speed.md": 1, ROOT / "journal" / "projection.md": 3}
EXAMPLE = re.compile(r"(\$ unbroken plan docs/projection\.toml (.*?)(?: \| tail -(\d+))?\n)(?s:.*?)```")


def current_text(page: Path) -> str:
    def answered(example: re.Match[str]) -> str:
        lines = unbroken("plan", DESCRIPTION, *example[2].split()).output.splitlines(keepends=True)
        return f"{example[1]}{''.join(lines[-int(example[3] or 0) :])}```"

    text, count = EXAMPLE.subn(answered, page.read_text())
    assert count == EXAMPLES_BY_PAGE[page]
    return text


@pytest.mark.parametrize("page", EXAMPLES_BY_PAGE, ids=lambda page: page.name)
def test_the_projection_shows_what_the_command_prints(page: Path) -> None:
    assert page.read_text() == current_text(page), "run `python -m tests.cli.test_plan_command`, and read the page"


def test_a_run_starts_on_the_planned_layout(tmp_path: Path) -> None:
    job = [GPT, *sets(blocks=2, width=32, sequence=16, batch=8, micro_batch=2, steps=1)]
    flags = ["--workers", 4, "--stages", 4, "--json"]
    plan = json.loads(unbroken("plan", *job, *flags).output)
    with Command("run", *job, *flags, "--dir", tmp_path) as run:
        workers = run.wait_for("layout")["workers"]
    assert [stage["layers"] for stage in plan["stages"]] == [worker["layers"] for worker in workers]
    assert 0 < plan["goodput"] <= plan["ideal_step"] / plan["step"] < 1


_LARGE_JOB = """
import functools, torch, unbroken

class Block(torch.nn.Sequential):
    def __init__(self, index):
        inner = 512 if index == 7 else 1024
        super().__init__(torch.nn.Linear(1024, inner), torch.nn.Linear(inner, 1024))

    def forward(self, x):
        print("a pass")
        return super().forward(x)

def job():
    return unbroken.Job(
        layers=[functools.partial(Block, index) for index in range(500)],
        dataset=[(torch.ones(1024), torch.ones(1024))] * 8,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD(named),
        global_batch=4, micro_batch=2, steps=1,
    )
"""


def test_a_large_job_is_planned_from_one_pass_of_each_kind_of_layer(tmp_path: Path) -> None:
    (job := tmp_path / "large.py").write_text(_LARGE_JOB)
    done = unbroken("plan", job, "--memory", "64GiB", "--json")
    assert done.errors.count("a pass") == 4 and "leaves most checks of the job to the run" in done.errors
    parameters = 499 * (2 * 1024 * 1024 + 2048) + 1024 * 1024 + 1536
    assert json.loads(done.output)["stages"][0]["state"] == pytest.approx(4 * parameters, rel=1e-4)


_ATTENTION_JOB = """
import torch, unbroken

class Block(torch.nn.Linear):
    def __init__(self):
        super().__init__(64, 64)

    def forward(self, x):
        x = super().forward(x)
        return torch.nn.functional.scaled_dot_product_attention(x, x, x)

def job():
    return unbroken.Job(
        layers=[Block] * 3,
        dataset=[(torch.ones(1, 256, 64), torch.ones(1, 256, 64))] * 8,
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD(named),
        global_batch=4, micro_batch=2, steps=1,
    )
"""


def test_a_job_file_is_planned_for_the_described_flops(tmp_path: Path) -> None:
    (job := tmp_path / "job.py").write_text(_ATTENTION_JOB)
    (hardware := tmp_path / "slow.toml").write_text("[hardware]\nflops = 1e6")
    plan = json.loads(unbroken("plan", job, "--hardware", hardware, "--json").output)
    # Each product has two more in the backward pass. Attention repeats one, and the model's input needs no gradient.
    linear, attention = 2 * 256 * 64 * 64, 2 * 256 * 256 * 64
    assert plan["ideal_step"] == pytest.approx(4 * ((3 * 3 - 1) * linear + 3 * 7 * attention) / 1e6)


def test_a_pool_is_shown_with_the_hosts_of_each_stage(tmp_path: Path) -> None:
    kinds = [("large", 20, 141e9, "a"), ("small", 20, 60e9, "b"), ("tiny", 2, 4e9, "b")]
    hosts = (f"[[hardware.hosts]]\nname='{n}'\ncount={c}\nworkers=2\nmemory={m}\nrack='{r}'\n" for n, c, m, r in kinds)
    (pool := tmp_path / "pool.toml").write_text(DESCRIPTION.read_text() + "".join(hosts))
    plan = json.loads(unbroken("plan", pool, "--json").output)
    assert plan["spares"] == {"tiny in b": 4}
    for stage in plan["stages"]:
        assert stage["hosts"].keys() == {"large in a", "small in b"} and stage["memory"] <= 60e9
    assert "spares     4 of tiny in b\n" in unbroken("plan", pool).output


def test_a_pipeline_runs_through_two_sites_in_turn_unless_their_link_is_too_slow(tmp_path: Path) -> None:
    hosts = (f"[[hardware.hosts]]\nname='any'\ncount=64\nsite='{site}'\n" for site in ("east", "west"))
    text = DESCRIPTION.read_text() + "".join(hosts)
    (pool := tmp_path / "pool.toml").write_text(text)
    plan = json.loads(unbroken("plan", pool, "--json").output)
    kinds = [kind for stage in plan["stages"] for kind in sorted(stage["hosts"])]
    assert kinds == sorted(kinds) and (kinds[0], kinds[-1]) == ("any in east", "any in west")
    pool.write_text(re.sub("site_link = .*", "site_link = 1e6", text))
    assert [*json.loads(unbroken("plan", pool, "--json").output)["spares"].values()] == [64]


_RAGGED_JOB = """
import torch, unbroken
from torch.nn.utils.rnn import pad_sequence

def job():
    return unbroken.Job(
        layers=[lambda: torch.nn.Embedding(9, 1)],
        dataset=[(torch.ones(length, dtype=torch.long), torch.ones(length, 1)) for length in (2, 2, 8, 8)],
        collate=lambda examples: [pad_sequence(column, batch_first=True) for column in zip(*examples)],
        loss=lambda output, target: ((output * target).sum(), int(target.sum())),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named]),
        global_batch=4,
        micro_batch=4,
        steps=1,
        shuffle=False,
    )
"""


def test_padding_is_reported_with_what_half_the_micro_batch_would_leave(tmp_path: Path) -> None:
    (job := tmp_path / "job.py").write_text(_RAGGED_JOB)
    assert "padding    38% of each micro-batch, or 0% with half the micro_batch" in unbroken("plan", job).output


def test_faults_and_checkpoints_cost_goodput() -> None:
    def goodput(*flags: object) -> float:
        return json.loads(unbroken("plan", DESCRIPTION, "--workers", 64, "--json", *flags).output)["goodput"]

    assert goodput("--save-every", "9h") > goodput() > goodput("--fault-every", "1h")


@pytest.mark.parametrize(
    ("text", "advice"),
    [
        ("[hardware]\nmemroy = 1", "memroy"),
        ("[hardware]\nlink = 0", "link"),
        ("[hardware]", "--hardware"),
        ("hardware", "is not a valid description"),
        (DESCRIPTION.read_text(), "A run would pause"),
        ("[[hardware.hosts]]\nflops = 1e12\n[[hardware.hosts]]", "only some hosts have `flops`"),
        ("[[hardware.hosts]]", "leave out --workers"),
    ],
    ids=["unknown", "zero", "no-model", "no-toml", "too-few", "some-flops", "pool-and-workers"],
)
def test_what_cannot_be_planned_is_refused(tmp_path: Path, text: str, advice: str) -> None:
    (tmp_path / "pool.toml").write_text(text)
    assert advice in unbroken("plan", tmp_path / "pool.toml", "--workers", 2, status=2).errors


if __name__ == "__main__":
    for path in EXAMPLES_BY_PAGE:
        path.write_text(current_text(path))
