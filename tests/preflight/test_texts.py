"""A run pins its job's code, arguments and files of settings. Only `steps` and the place of the data may change."""

import ast
import sys
from collections.abc import Callable
from itertools import count
from pathlib import Path

import msgspec
import pytest
import yaml

from tests.support.harness import Command, unbroken
from unbroken.data.data_paths import DataPaths
from unbroken.data.job_reads import noting_reads
from unbroken.device.arithmetic import Arithmetic
from unbroken.job import JOB_FILE_VARIABLE, load_job
from unbroken.numerics.job_file import JobFile
from unbroken.own_modules import is_own_file
from unbroken.preflight.definitions import describe_functions
from unbroken.preflight.texts.changes import Changes, JobTexts, Text, compare
from unbroken.preflight.texts.collect import _settings, collect, has_other_metrics
from unbroken.preflight.texts.formatting import without_formatting
from unbroken.preflight.texts.libraries import library_texts
from unbroken.preflight.texts.slicing import idle_nodes

FILES = {
    "job.py": '''
"""A job."""
import json, os, numpy, torch, unbroken
from texts_model import Block

WARMUP, RARE, EPOCHS = 10, 2.0, 3

def rate(step):
    return min(1, step / WARMUP)

def job(more=0, weight=1.0, split="train", data="/data/a", config="a.json", horizon=50, **others):
    here = os.path.dirname(__file__)
    settings = json.load(open(os.path.join(here, config)))
    Block.configure(here)
    total = EPOCHS * len("four") + more + settings["steps"] + horizon
    rows = [(split, data, others)]
    return unbroken.Job(
        layers=[Block], dataset=rows, loss=lambda output, target: (output * weight * RARE / horizon, 1),
        optimizer=torch.optim.SGD, learning_rate=rate, global_batch=1, micro_batch=1, steps=total,
    )
''',
    "texts_model.py": """
class Block:
    def configure(folder):
        exec(open(folder + "/overrides.py").read(), {})

    def forward(self, x):
        from texts_late.scales import scale
        return scale(x) + 1
""",
    "texts_late/scales.py": "from . import factors\ndef scale(x): return x * factors.LATE",
    "texts_late/factors.py": "LATE = 0.5",
    "overrides.py": "noise = 0.25",
    "a.json": '{"steps": 7, "smoothing": 0.1, "cache": "/scratch/a", "mode": "plain"}',
}
Edit = Callable[..., Changes]


@pytest.fixture
def edit(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Edit:
    """Compares the job with a copy in another folder, in which `old` is replaced by `new`."""

    def texts(old: str, new: str, arguments: tuple[str, ...]) -> JobTexts:
        folder = tmp_path / str(next(numbers))
        (folder / "texts_late").mkdir(parents=True)
        for name, text in FILES.items():
            (folder / name).write_text(text.replace(old, new))
        file, before = JobFile(str(folder / "job.py"), arguments, Arithmetic()), set(sys.modules)
        with noting_reads() as read:
            job = load_job(folder / "job.py", arguments)
        found = collect(job, file, sys.modules.keys() - before, read)
        parts = describe_functions(job)
        del sys.modules["texts_model"]
        assert "texts_late" not in sys.modules
        return JobTexts(found.texts, job.steps, parts)

    def compared(old: str = "", new: str = "", *arguments: str) -> Changes:
        assert any(old in text for text in FILES.values())
        return compare(first, texts(old, new, arguments))

    monkeypatch.setattr(sys, "path", [*sys.path])
    monkeypatch.setenv(JOB_FILE_VARIABLE, "")
    numbers = count()
    first = texts("", "", ())
    return compared


@pytest.mark.parametrize(
    "change",
    [
        ("", ""),
        ('"""A job."""', "# Other words.\n\n"),
        ("scale(x) + 1", "(scale( x )\n + 1)"),
        ("", "", "more=5"),
        ("", "", "weight=1.0", "split='train'"),
        ("weight=1.0", "weight=3.0", "weight=1.0"),
        ("more=0", "more=20"),
        ('{"steps": 7, ', '{\r\n  "steps" : 7,\r\n  '),
        ("horizon, 1)", "horizon, 1, {'error': ((output - target).abs().sum(), 1)})"),
        ("steps=total", "steps=2 * total"),
        ("min(1, step / WARMUP)", "min(1, step / WARMUP) if step < 900 else 0.1"),
        ("steps=total", "steps=total, unpinned_files=['/tmp/x'], on_nonfinite='skip', after_update=print"),
        ("def rate", "torch._dynamo.config.recompile_limit = torch._dynamo.config.recompile_limit\ndef rate"),
        ("def rate", "from pathlib import Path\ndef rate"),
        ("def rate", "if __name__ == '__main__':\n    print(1)\ndef rate"),
    ],
    ids=str,
)
def test_a_change_that_cannot_reach_a_step_passes(edit: Edit, change: tuple[str, ...]) -> None:
    assert edit(*change) == Changes([], may_reach_the_data=False)


@pytest.mark.parametrize(
    "change",
    [("", "", "data=s3://bucket/b"), ("/scratch/a", "/mnt/b"), ('"steps": 7', '"steps": 70'), ("2.0, 3", "2.0, 4")],
    ids=str,
)
def test_a_path_or_the_number_that_moves_steps_is_left_to_the_check_of_the_data(
    edit: Edit, change: tuple[str, ...]
) -> None:
    assert edit(*change) == Changes([], may_reach_the_data=True)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (("10, 2.0", "10, 2.5"), "the code of the job file has changed"),
        (("10, 2.0", "10, 2.5", "more=5"), "the code of the job file has changed"),
        (("10, 2.0, 3", "10, 2.5, 4"), "the code of the job file has changed"),
        (("horizon, 1)", "horizon, 1, {'error': (output.abs_().sum(), 1)})"), "the code of the job file has changed"),
        (("horizon, 1)", "horizon, 1, {'sum': (output.sum(), 1)})", "horizon=60"), "without its metrics has other"),
        (("+ 1", "- 1"), "the code of the module texts_model has changed"),
        (("0.5", "0.6"), "the code of the module texts_late.factors has changed"),
        (("0.25", "0.3"), "overrides.py, which job() reads, has changed"),
        (("0.1", "0.2"), "a.json, which job() reads, has changed"),
        (("plain", "fancy"), "a.json, which job() reads, has changed"),
        (("", "", "weight=2"), "--set weight is 1.0 in the run and 2 here"),
        (("", "", "split=test"), "--set split is the default in the run and test here"),
        (("", "", "split=test", "more=5"), "--set split is"),
        (("", "", "data=1/3"), "--set data is"),
        (("", "", "shift=3"), "--set shift is not set in the run and 3 here"),
        (("", "", "horizon=60"), "the loss has other settings, and --set horizon is 50 in the run and 60 here"),
    ],
    ids=str,
)
def test_any_other_change_is_refused_by_name(edit: Edit, change: tuple[str, ...], message: str) -> None:
    (clause,) = edit(*change).refused
    assert message in clause


@pytest.mark.parametrize(
    ("name", "before", "after", "is_same"),
    [
        ("a.yaml", "rate: 0.1\nname: 'a #1'\n", "rate:   0.1  # It's tuned.\r\nname: 'a #1' \r\n", True),
        ("a.yaml", "# Tuned.\nrate: 0.1\n", "# Tuned.\n--- # Here.\nrate: 0.1\n...\n", True),
        ("a.yaml", "prompt: |\n  a", "---\nprompt: |\n  a", True),
        ("a.yaml", "a: 1\nb: 2", "a: 1\n---\nb: 2", False),
        ("a.toml", "rate=0.1", "rate = 0.1  # Tuned.\r\n", True),
        ("a.yaml", "name: 'a #1'", "name: 'a #2'", False),
        ("a.yaml", "prompt: |\n  a #1", "prompt: |\n  a #2", False),
        ("a.yaml", "a:\n  b: 1\nc: 2", "a:\n  b: 1\n  c: 2", False),
        ("a.json", '{"name": "a b"}', '{"name": "a  b"}', False),
    ],
)
def test_only_the_formatting_of_settings_is_left_out(name: str, before: str, after: str, is_same: bool) -> None:
    assert (without_formatting(name, before) == without_formatting(name, after)) == is_same


YAML = """
optimizer:
  rate: 0.01
  betas: [0.9, 0.95]
name: 'small #1'
wanted: 'no'
template: |
  ### Question:
  {question}

  ### Answer:
"""


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("\n  ", "\n    "),
        ("'", '"'),
        ("[0.9, 0.95]", "\n  - 0.9\n  - 0.95  # Tuned."),
        ("\n", "\r\n"),
        ("\noptimizer", "\ufeff---\n# Tuned.\noptimizer"),
        ("### Answer", "### Reply"),
        ("{question}\n\n", "{question}\n"),
        ("'no'", "no"),
        ("0.01", "'0.01'"),
        ("  betas", "betas"),
        ("#1", "#2"),
    ],
)
def test_a_yaml_file_counts_by_what_its_parser_gives(old: str, new: str) -> None:
    def texts(content: str) -> JobTexts:
        return JobTexts({"a.yaml": _settings("a.yaml", content.encode())})

    is_same = yaml.safe_load(YAML) == yaml.safe_load(edited := YAML.replace(old, new))
    assert bool(compare(texts(YAML), texts(edited)).refused) != is_same
    older = JobTexts({"a.yaml": msgspec.structs.replace(texts(YAML).texts["a.yaml"], parsed=None)})
    assert not compare(older, texts(YAML)).refused and older.is_outdated_by(texts(YAML))


def test_a_term_that_is_both_a_metric_and_part_of_the_loss_is_pinned() -> None:
    text = "def loss(y, t):\n terms = {}\n terms['l1'] = y\n return sum(terms.values()), 1, terms\nJob(loss=loss)"
    assert [ast.unparse(node) for node in idle_nodes(ast.parse(text), (), is_job_file=False)] == ["terms"]


def test_a_file_of_settings_is_compared_under_its_new_name(edit: Edit, tmp_path: Path) -> None:
    (other := tmp_path / "b.json").write_text(FILES["a.json"].replace("0.1", "0.2"))
    assert any("b.json, which job() reads" in clause for clause in edit("", "", f"config={other}").refused)


def test_another_version_of_a_library_is_refused(edit: Edit, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("numpy.__version__", "9.9")
    (clause,) = edit().refused
    assert clause.startswith("the version of numpy is") and clause.endswith("9.9 here")


def test_a_word_may_come_to_name_a_folder(edit: Edit, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "plain").mkdir()
    monkeypatch.chdir(tmp_path)
    assert edit('"steps": 7', '"steps": 70').refused == []


@pytest.mark.parametrize("other", ["__init__.py", "other.py"])
def test_a_small_library_is_pinned_by_its_files(other: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (package := tmp_path / "site-packages" / "texts_installed").mkdir(parents=True)
    (package / other).write_text("__version__ = '1'")
    (package / "blocks.py").write_text("FACTOR = 0.5")
    monkeypatch.syspath_prepend(package.parent)
    before = JobTexts(library_texts({package.name}))
    (package / "blocks.py").write_text("FACTOR = 0.7")
    changes = compare(before, JobTexts(library_texts({package.name})))
    assert changes.refused == ["the code of the library texts_installed has changed"]


def test_steps_may_move_in_a_file_that_a_builder_reads_too() -> None:
    def texts(steps: int) -> JobTexts:
        text = Text("file", essence=str(steps), shape="a number", numbers=(str(steps),))
        return JobTexts({"a.json": text, "layer 1's a.json": text}, steps)

    assert compare(texts(6), texts(12)).refused == []


def test_a_module_beside_installed_packages_is_the_job_s_own(tmp_path: Path) -> None:
    (tmp_path / "other-1.dist-info").mkdir()
    (tmp_path / "other-1.dist-info" / "RECORD").write_text("other/__init__.py,,\nsingle.py,,\n")
    assert is_own_file("blocks", f"{tmp_path}/blocks.py")
    assert not is_own_file("other.inner", f"{tmp_path}/other/inner.py")
    assert not is_own_file("single", f"{tmp_path}/single.py")


REGISTRY = """
import importlib, json, os, sys, torch, unbroken

def build():
    importlib.import_module("texts_library")
    settings = json.load(open(os.path.dirname(__file__) + "/block.json"))
    return importlib.import_module(settings["module"]).Block(settings["shift"])

def job(steps=2):
    json.load(open(os.path.dirname(__file__) + "/other/block.json"))
    sys.path.append(os.path.dirname(__file__) + "/site-packages")
    rows = torch.randn(8, 4)
    return unbroken.Job(
        layers=[build], dataset=torch.utils.data.TensorDataset(rows, rows),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=2, micro_batch=1, steps=steps,
    )
"""
BLOCK = """
import torch, unbroken

class Block(torch.nn.Linear):
    def __init__(self, shift):
        super().__init__(4, 4)
        self.shift = shift

    def forward(self, x):
        return super().forward(x * 0.5 + self.shift if unbroken.current_step() > 1 else x)
"""


def test_what_only_a_builder_loads_is_pinned(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    files = {"job.py": REGISTRY, "texts_block.py": BLOCK, "block.json": '{"module": "texts_block", "shift": 0.5}'}
    files |= {"other/block.json": "{}", "site-packages/texts_library.py": "FACTOR = 0.5"}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    words = ["run", tmp_path / "job.py", "--dir", run := tmp_path / "run"]
    unbroken(*words)
    unbroken(*words, "--set", "steps=3")
    for name, text in files.items():
        (tmp_path / name).write_text(text.replace("0.5", "0.75"))
    with Command(*words, "--set", "steps=4") as resume:
        errors = resume.wait(2).errors
    assert "the code of the module texts_block has changed" in errors and "layer 0's block.json" in errors
    assert "the code of the library texts_library has changed" in errors

    monkeypatch.setattr(sys, "path", [*sys.path])
    monkeypatch.setenv(JOB_FILE_VARIABLE, "")
    paths = DataPaths(load_job(tmp_path / "job.py", ()), str(run))
    assert [path.name for path in run.iterdir() if paths.may_be_data(str(path))] == []


@pytest.mark.parametrize(("old", "is_a_metric_s"), [("0.25", True), ("8", False)])
def test_a_restarted_worker_notices_a_default_that_only_a_metric_uses(
    old: str, is_a_metric_s: bool, tmp_path: Path
) -> None:
    text = "def job(near=0.25, steps=8):\n    return Job(steps=steps, loss=lambda x, y: (x, 1, {'close': x < near}))\n"
    (file := tmp_path / "job.py").write_text(text.replace(old, "9"))
    assert has_other_metrics({str(file): text.encode()}) == is_a_metric_s
