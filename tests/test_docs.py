"""The commands in the README and docs/ work. They are run as written, with a few words added to keep them small.

The `console` blocks of projection.md are run by test_plan_command.py.
"""

import os
import re
import shlex
import signal
import subprocess
import sysconfig
import urllib.request
from pathlib import Path
from typing import get_args

import numpy
import pytest

from tests.harness import PATIENCE, ROOT
from unbroken.cli.main import command_line
from unbroken.events import Event

PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]
ADDED = {
    "unbroken run examples/gpt.py": "--set blocks=2 --set width=16 --set sequence=16 --set batch=8",
    "unbroken run examples/llama.py": "--set steps=2 --set sequence=8 --set batch=8 --workers 2",
    "unbroken chaos": "--set steps=3 --set width=16 --workers 2 --deadline 60",  # test_chaos.py has the faults.
    "unbroken dashboard": "--dashboard 0",
    "tensorboard": "--port 0",
    "make": "--dry-run --directory " + shlex.quote(str(ROOT)),  # test_demo.py has the demo.
}
SERVERS = ("unbroken dashboard", "tensorboard")
NOT_HERE = (". .venv/bin/activate", "kubectl", "etcdctl")
"""test_etcd_tls.py gives etcdctl the same orders."""


def blocks(page: Path, language: str) -> list[str]:
    found = re.findall(r"^```(\w*)\n(.*?)^```", page.read_text(), re.MULTILINE | re.DOTALL)
    return [text for kind, text in found if kind == language]


def commands(page: Path) -> list[str]:
    lines = (re.sub(r"(^|\s+)#.*", "", line) for block in blocks(page, "sh") for line in block.splitlines())
    return [line for line in lines if line and not line.startswith(NOT_HERE)]


def execute(line: str, folder: Path) -> None:
    words = shlex.split(line)
    if line.startswith(("unbroken join", "sbatch")):  # These need a cluster, so only their flags are checked.
        after = words.index("join" if words[0] == "unbroken" else "deploy/slurm.sh") + 1
        command_line().parse_args(["join", "--etcd", "a:1", *words[after:]])
        return
    words += [word for start, added in ADDED.items() if line.startswith(start) for word in shlex.split(added)]
    env = os.environ | {"PATH": sysconfig.get_path("scripts") + os.pathsep + os.environ["PATH"]}
    if not line.startswith(SERVERS):
        subprocess.run(words, cwd=folder, env=env, check=True, timeout=PATIENCE)
        return
    with subprocess.Popen(
        words, cwd=folder, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, process_group=0
    ) as server:
        try:
            assert server.stdout is not None
            url = next(url for said in server.stdout for url in re.findall(r"http://(?:localhost|127\.)\S+", said))
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=PATIENCE) as page:
                assert page.status == 200
        finally:
            os.killpg(server.pid, signal.SIGKILL)


def bring_a_model_and_tokens(folder: Path) -> None:
    import transformers

    sizes = {"vocab_size": 32, "hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes, num_hidden_layers=1))
    model.save_pretrained(folder / "models/llama")
    (folder / "data").mkdir()
    (numpy.arange(1000, dtype="uint16") % 32).tofile(folder / "data/tokens.bin")


@pytest.mark.parametrize("page", [page for page in PAGES if commands(page)], ids=lambda page: page.name)
def test_the_commands_work(page: Path, tmp_path: Path) -> None:
    lines = commands(page)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    if page.name == "your-model.md":
        (tmp_path / "job.py").write_text(blocks(page, "python")[0])
    if page.name == "huggingface.md":
        bring_a_model_and_tokens(tmp_path)
    if page.name != "README.md" and any("runs/gpt" in line for line in lines):
        lines.insert(0, next(line for line in commands(PAGES[0]) if line.startswith("unbroken run")))
    for line in lines:
        execute(line, tmp_path)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_no_command_hides_in_an_unmarked_block(page: Path) -> None:
    assert not re.search(r"^(sudo|unbroken|make|pip|python) ", "".join(blocks(page, "")), re.MULTILINE)


def test_the_links_lead_somewhere() -> None:
    broken = []
    for page in {*PAGES, *ROOT.glob("*.md")}:
        for path, anchor in re.findall(r"\]\((?!http)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
            target = page.parent / path if path else page
            titles = re.findall(r"^#+ (.*)", target.read_text(), re.MULTILINE) if anchor and target.exists() else []
            anchors = ["", *(re.sub(r"[^\w -]", "", title).lower().replace(" ", "-") for title in titles)]
            if not target.exists() or anchor not in anchors:
                broken.append(f"{page.name}: {path}#{anchor}")
    assert broken == []


def test_every_flag_and_event_is_in_the_list_of_commands() -> None:
    words = set(re.findall(r"[\w-]+", (ROOT / "docs/commands.md").read_text()))
    [parsers] = [action.choices for action in command_line()._actions if action.choices]
    flags = {flag for parser in parsers.values() for flag in re.findall(r"--[\w-]+", parser.format_usage())}
    tags = {kind.__struct_config__.tag for kind in get_args(Event)}
    assert {*parsers, *flags, *tags} - words == set()
