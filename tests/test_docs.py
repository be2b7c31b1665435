"""The README and docs/ stay true: their commands work, and their links, source paths and names exist.

Commands are run as written, except that the slow ones get extra arguments that make them small. The `console` blocks of
speed.md are run by tests/cli/test_plan_command.py.
"""

import ast
import os
import re
import shlex
import signal
import subprocess
import sys
import sysconfig
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, get_args

import numpy
import pytest

from tests.support.harness import PATIENCE, ROOT
from unbroken.cli.main import command_line
from unbroken.events import Event

README, PACKAGE = ROOT / "README.md", ROOT / "src/unbroken"
PAGES = [README, *sorted(ROOT.glob("docs/*.md"))]
WORD_BUDGETS = {"README.md": 900, "docs/*.md": 19_000, "CHANGELOG.md": 2000}
"""As `wc -w` counts. To make room, cut cases that no user must act on: see journal/manual.md."""
KNOWN_ISSUES = "\n## Known issues\n"
"""The README's last section, whose words count as the manual's."""
EXTRA_ARGUMENTS = {
    "unbroken run examples/gpt.py": "--set blocks=2 --set width=16 --set sequence=16 --set batch=8",
    "unbroken run examples/llama.py": "--set steps=2 --set sequence=8 --set batch=8 --workers 2",
    "unbroken chaos": "--set steps=3 --set width=16 --workers 2 --deadline 60",  # test_chaos.py has the faults.
    "unbroken dashboard": "--dashboard 0",
    "tensorboard": "--port 0",
}
SERVERS = ("unbroken dashboard", "tensorboard")
SKIPPED = ("kubectl", "etcd", "pip install")
"""These need a cluster, an address or the internet. test_etcd_tls.py gives etcdctl the same commands."""
LONG_ENOUGH_TO_INTERRUPT, SHORT = "--set steps=2000", "--set steps=20"
MAKE_RUNS_GPT = "unbroken run examples/gpt.py --dir runs/gpt --workers 4 --stages 2 --set steps=20"
"""Creates the run directory that some pages inspect."""
NOT_SOURCE = {"JOB.py", "my_job.py", "DIR/chaos/", "ledger/", "pins/", "saves/"}
"""Placeholders and folders of a run's directory, which look like source paths."""
BUGS = [path for path in sorted(ROOT.glob("journal/bugs/*.md")) if path.name != "README.md"]
OPEN, LIMIT, NO_TEST = "Status: open", "Status: (cannot be fixed|a limit)", r"\*\*Test\.\*\* None yet"
OPEN_WITHOUT_A_TEST = {
    "store-is-unsigned.md",
    "stop-in-a-large-failover-stalls.md",
    "thin-host-gets-its-peer-evicted.md",
    "killed-uploads-leave-parts-on-s3.md",
    "plan-is-too-hopeful-on-separate-hosts.md",
    "spot-checks-take-memory-beyond-the-plan.md",
    "unexplained-evictions-under-load.md",
}
"""Each of these still owes an expected failure, and its entry says why it has none."""


def blocks(page: Path, language: str) -> list[str]:
    found = re.findall(r"^```(\w*)\n(.*?)^```", page.read_text(), re.MULTILINE | re.DOTALL)
    return [text for kind, text in found if kind == language]


def commands(page: Path) -> list[str]:
    lines = (re.sub(r"(^|\s+)#.*", "", line) for block in blocks(page, "sh") for line in block.splitlines())
    return [line for line in lines if line and not line.startswith(SKIPPED)]


class Recipe(NamedTuple):
    """A walk-through that test_recipes.py follows: the commands and the Python block of a page that match a pattern."""

    page: Path
    pattern: str

    def commands(self) -> list[str]:
        return [line for line in commands(self.page) if re.search(self.pattern, line)]


SPIKE, LORA = Recipe(ROOT / "docs/steering.md", "spike|calm"), Recipe(ROOT / "docs/huggingface.md", "lora|adapter")


def commands_outside_recipes(page: Path) -> list[str]:
    followed = [line for recipe in (SPIKE, LORA) if recipe.page == page for line in recipe.commands()]
    return [line for line in commands(page) if line not in followed]


def execute(line: str, folder: Path) -> None:
    words = shlex.split(line.replace(LONG_ENOUGH_TO_INTERRUPT, SHORT))
    if line.startswith(("unbroken join", "sbatch")):  # These need a cluster, so only their flags are checked.
        after = words.index("join" if words[0] == "unbroken" else "deploy/slurm.sh") + 1
        command_line().parse_args(["join", "--etcd", "a:1", *words[after:]])
        return
    words += [word for start, extra in EXTRA_ARGUMENTS.items() if line.startswith(start) for word in shlex.split(extra)]
    env = os.environ | {"PATH": sysconfig.get_path("scripts") + os.pathsep + os.environ["PATH"]}
    if not line.startswith(SERVERS):
        subprocess.run(words, cwd=folder, env=env, check=True, timeout=PATIENCE)
        return
    with subprocess.Popen(
        words, cwd=folder, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, process_group=0
    ) as server:
        try:
            assert server.stdout is not None
            url = next(url for text in server.stdout for url in re.findall(r"http://(?:localhost|127\.)\S+", text))
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=PATIENCE) as page:
                assert page.status == 200
        finally:
            os.killpg(server.pid, signal.SIGKILL)


def write_model_and_tokens(folder: Path) -> None:
    import transformers

    sizes = {"vocab_size": 32, "hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes, num_hidden_layers=1))
    model.save_pretrained(folder / "models/llama")
    (folder / "data").mkdir()
    (numpy.arange(1000, dtype="uint16") % 32).tofile(folder / "data/tokens.bin")


@pytest.mark.parametrize("page", list(filter(commands_outside_recipes, PAGES)), ids=lambda page: page.name)
def test_the_commands_work(page: Path, tmp_path: Path) -> None:
    lines = commands_outside_recipes(page)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (tmp_path / "job.py").write_text(blocks(README, "python")[0])  # Exactly as a reader would paste it.
    if page.name == "your-model.md":
        (tmp_path / "my_job.py").write_text(blocks(page, "python")[0])
    if page.name == "huggingface.md":
        write_model_and_tokens(tmp_path)
    if any("runs/gpt" in line for line in lines):
        lines.insert(0, MAKE_RUNS_GPT)
    for line in lines:
        execute(line, tmp_path)
    if page.name == "first-run.md":  # It ends by loading the export.
        subprocess.run([sys.executable, "-c", *blocks(page, "python")], cwd=tmp_path, check=True, timeout=PATIENCE)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_no_command_hides_in_an_unmarked_block(page: Path) -> None:
    assert not re.search(r"^(sudo|unbroken|make|pip|python) ", "".join(blocks(page, "")), re.MULTILINE)


@pytest.mark.parametrize("pattern", WORD_BUDGETS)
def test_the_manual_is_short(pattern: str) -> None:
    words = sum(len(page.read_text().partition(KNOWN_ISSUES)[0].split()) for page in ROOT.glob(pattern))
    if pattern == "docs/*.md":
        words += len(README.read_text().partition(KNOWN_ISSUES)[2].split())
    assert 0 < words <= WORD_BUDGETS[pattern]


def test_the_readme_links_to_every_page() -> None:
    assert [page.name for page in ROOT.glob("docs/*.md") if f"(docs/{page.name})" not in README.read_text()] == []


def test_every_page_that_the_code_names_exists() -> None:
    missing = [
        f"{source.relative_to(ROOT)}: {path}"
        for source in (*PACKAGE.rglob("*.py"), *ROOT.glob("examples/*.py"))
        for path in re.findall(r"\b(?:docs|journal)/[\w/-]+\.(?:md|toml)", source.read_text())
        if not (ROOT / path).exists()
    ]
    assert missing == []


def bugs_that_say(pattern: str) -> set[str]:
    return {path.name for path in BUGS if re.search(pattern, path.read_text())}


def expected_failures() -> Iterator[tuple[str, str]]:
    """Each mark's place and its reason. That of a mark which is not strict, or takes any exception, is empty."""
    for source in sorted({*ROOT.glob("tests/**/*.py")} - {ROOT / "tests/support/open_bugs.py"}):
        text = source.read_text()
        nodes = [*ast.walk(ast.parse(text))] if re.search("xfail|open_bug", text) else []
        calls = {node.func: node for node in nodes if isinstance(node, ast.Call)}
        for node in (node for node in nodes if isinstance(node, ast.Name | ast.Attribute)):
            name = node.id if isinstance(node, ast.Name) else node.attr
            place, call = f"{source.relative_to(ROOT)}:{node.lineno}", calls.get(node)
            if name == "open_bug" and call and isinstance(call.args[0], ast.Constant):
                yield place, f"journal/bugs/{call.args[0].value}.md"
            elif name in ("open_bug", "xfail"):
                given = {word.arg: ast.unparse(word.value) for word in call.keywords} if call else {}
                is_exact = given.get("strict") == "True" and "raises" in given
                yield place, given.get("reason", "").strip("'") if is_exact else ""


def test_each_expected_failure_is_strict_and_names_an_open_bug_or_a_limit() -> None:
    unfixed = {f"journal/bugs/{name}" for name in bugs_that_say(OPEN) | bugs_that_say(LIMIT)}
    assert [(place, reason) for place, reason in expected_failures() if reason not in unfixed] == []


def test_each_open_bug_has_an_expected_failure_or_says_that_it_has_none() -> None:
    shown = {Path(reason).name for _, reason in expected_failures()}
    assert bugs_that_say(OPEN) - shown == OPEN_WITHOUT_A_TEST == bugs_that_say(OPEN) & bugs_that_say(NO_TEST)


def test_the_known_issues_and_the_limits_are_exactly_the_unfixed_bugs_of_the_journal() -> None:
    still_open, unfixable = bugs_that_say(OPEN), bugs_that_say(LIMIT)
    limits, issues = (ROOT / "docs/limits.md").read_text(), README.read_text().partition(KNOWN_ISSUES)[2]
    link = re.compile(r"journal/bugs/([\w-]+\.md)")
    assert set(link.findall(limits + issues)) == still_open | unfixable
    assert still_open <= set(link.findall(issues))
    assert [path.name for path in BUGS if f"({path.name})" not in (path.parent / "README.md").read_text()] == []


def test_the_readme_runs_its_job_unchanged() -> None:
    """So `test_the_commands_work` runs the README's own job with the README's own command."""
    [run] = [line for line in commands(README) if line.startswith("unbroken run job.py")]
    assert not run.startswith(tuple(EXTRA_ARGUMENTS)) and LONG_ENOUGH_TO_INTERRUPT not in run


def test_every_source_path_exists() -> None:
    missing = [
        f"{page.name}: {path}"
        for page in (*PAGES, ROOT / "CONTRIBUTING.md", ROOT / "SECURITY.md")
        for path in re.findall(r"[` ]([\w./-]+(?:\.py|\.c|\.sh|/))`", page.read_text())
        if path not in NOT_SOURCE and not any((base / path).exists() for base in (ROOT, PACKAGE))
    ]
    assert missing == []


def test_every_name_in_the_architecture_exists() -> None:
    source = "".join(path.read_text() for path in PACKAGE.rglob("*.py"))
    spans = re.findall(r"`([\w.]+)(?<!\.py)`", (ROOT / "docs/architecture.md").read_text())
    assert {name for span in spans for name in span.split(".")} - set(re.findall(r"\w+", source)) == set()


def test_the_links_lead_somewhere() -> None:
    broken = []
    for page in {*PAGES, *ROOT.glob("*.md"), ROOT / "benchmarks/README.md"}:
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
