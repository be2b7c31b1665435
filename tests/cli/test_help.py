"""`--help` is instant and complete, and `--version` works."""

import importlib.metadata
import re
import subprocess
import sys

import pytest

from tests.support.harness import unbroken
from unbroken.cli.main import command_line

COMMANDS = command_line()._subparsers._group_actions[0].choices
HEAVY = {"torch", "numpy", "zmq", "obstore", "safetensors", "rich", "psutil", "tensorboard", "transformers"}


@pytest.mark.parametrize("command", ["", *COMMANDS])
def test_help_imports_nothing_heavy(command: str) -> None:
    words = [sys.executable, "-X", "importtime", "-m", "unbroken", *command.split(), "--help"]
    done = subprocess.run(words, capture_output=True, text=True, check=True)
    imported = set(re.findall(r"\| +(\w+)", done.stderr))
    assert done.stdout.startswith("usage: unbroken") and "argparse" in imported
    assert not imported & HEAVY


@pytest.mark.parametrize("command", COMMANDS)
def test_every_flag_is_explained_with_its_default(command: str) -> None:
    for flag in COMMANDS[command]._actions[1:]:
        about, _, default = (flag.help or "").partition("(default: ")
        assert about.strip(), flag.dest
        assert flag.required or default.endswith(")"), flag.dest
        if type(flag.default) in (int, float) and flag.default < float("inf"):
            assert float(re.match(r"[\d.]+", default)[0]) == flag.default, flag.dest
        elif flag.choices:
            assert default.startswith(flag.default), flag.dest


def test_the_version_is_that_of_the_installed_package() -> None:
    assert unbroken("--version").output == f"unbroken {importlib.metadata.version('unbroken')}\n"
