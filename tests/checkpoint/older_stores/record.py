"""Writes stores.tar.xz. Its two arguments are a Python that has commit 31758e7, and one that has 11de66a."""

import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

JOB, ARCHIVE = Path(__file__).with_name("job.py"), Path(__file__).with_name("stores.tar.xz")
_PRELUDE = """
import sys
from unbroken.checkpoint import catalog, timelines
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.store import open_store
from unbroken.comm.messages import Finding
from unbroken.events import Started
store = open_store(sys.argv[1])
"""
_FINDING = "in_doubt.record(store, Finding('a host is wrong.', 5, 104), 104, 6, 3, timeline=0)"
"""As a host does whose spot check has failed. It doubts the steps from 5 on."""


def unbroken(python: str, *words: object, edit: str = "") -> subprocess.CompletedProcess[str]:
    command = [python, "-m", "unbroken", *map(str, words)]
    return subprocess.run(
        command, env=os.environ | {"EDIT": edit, "PAUSE": "0.1"}, capture_output=True, text=True, check=False
    )


def train(python: str, directory: Path, *flags: object, status: int = 0, edit: str = "") -> None:
    usual = "--dir", directory, "--arithmetic", "portable", "--workers", 1, "--save-every", 2
    ended = unbroken(python, "run", JOB, *usual, *flags, edit=edit)
    assert ended.returncode == status, ended.stderr


def call(python: str, directory: Path, code: str) -> None:
    subprocess.run([python, "-c", _PRELUDE + code, directory], check=True)


def record(folder: Path, python: str, name: str, parent: str, change: Callable[[str, Path], None]) -> None:
    """Makes the store `name` from a copy of `parent`, and writes down what its version says of it."""
    directory = shutil.copytree(folder / parent, folder / name) if parent else folder / name
    change(python, directory)
    status = json.loads(unbroken(python, "status", directory, "--json").stdout or "{}")
    said = {
        "history": [json.loads(line) for line in unbroken(python, "history", directory).stdout.splitlines()],
        "verify": unbroken(python, "verify", directory).returncode,
        "status": {key: status[key] for key in ("state", "step", "saved", "loss") if key in status},
    }
    (folder / f"{name}.json").write_text(json.dumps(said))


def main(format_1: str, format_2: str) -> None:
    def back(step: int, steps: int) -> Callable[[str, Path], None]:
        return lambda python, directory: train(python, directory, "--from-save", step, "--set", f"steps={steps}")

    def refused(python: str, directory: Path) -> None:
        train(python, directory, "--from-save", 2, "--save-every", 99, status=2, edit="changed")

    def killed_going_back(step: int, timeline: int) -> Callable[[str, Path], None]:
        return partial(call, code=f"timelines.begin(store, Started(9e9, '', {step}, None, 6, True, {timeline}))")

    with tempfile.TemporaryDirectory() as temporary:
        make = partial(record, folder := Path(temporary))
        make(format_1, "1-finished", "", train)
        make(format_1, "1-gone-back", "1-finished", back(2, 3))
        make(format_2, "1-gone-back-in-format-2", "1-finished", back(2, 3))
        make(format_2, "2-finished", "", train)
        make(format_2, "2-failed", "", partial(train, status=1, edit="raises"))
        make(format_2, "2-gone-back", "2-finished", back(2, 4))
        make(format_2, "2-killed-going-back", "2-finished", killed_going_back(2, 1))
        make(format_2, "2-killed-returning", "2-gone-back", killed_going_back(6, 2))
        make(format_2, "2-going-back-refused", "2-finished", refused)
        make(format_2, "2-in-doubt", "2-finished", partial(call, code=_FINDING))
        make(format_2, "2-retracted", "2-in-doubt", back(4, 5))
        make(format_2, "2-late-finding", "2-gone-back", partial(call, code=_FINDING))
        make(format_2, "2-late-finding-stands", "2-going-back-refused", partial(call, code=_FINDING))
        with tarfile.open(ARCHIVE, "w:xz") as archive:
            for path in sorted(folder.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    main(*sys.argv[1:])
