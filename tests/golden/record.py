"""Records golden.json and run.tar.xz. They must come from commit 31758e7: never record them again to pass a test.

    git worktree add ../old 31758e7 && cp -r tests/golden ../old/tests/ && cd ../old && make setup
    unshare --map-root-user --uts sh -c 'hostname localhost && .venv/bin/python -m tests.golden.record'

The run's record names its host, hence the neutral host name.
"""

import json
import platform
import socket
import subprocess
import tarfile
import tempfile
from pathlib import Path

from tests.golden.examples import SETTINGS
from tests.support.harness import ROOT, Command, sets, unbroken

COMMIT = "31758e7"
GOLDEN, ARCHIVE = Path(__file__).with_name("golden.json"), Path(__file__).with_name("run.tar.xz")
JOB = Path(__file__).with_name("examples.py")
STEPS = 8
"""More than one epoch of the text."""
ARCHIVED, ARCHIVED_STEPS = "gpt-tied-dropout", 4


def train(command: str, name: str, directory: object, *flags: object, steps: int = STEPS) -> Command:
    portable = ("--arithmetic", "portable", "--json")
    return unbroken(command, JOB, "--dir", directory, *portable, *flags, *sets(name=name, steps=steps))


def results(command: Command) -> dict[str, list[object]]:
    """The loss, gradient norm, count and hash of each step, and the loss and count of each evaluation."""
    steps = {f"step {step}": list(bits) for step, bits in command.bits().items()}
    return steps | {f"evaluation {e['step']}": [e["loss"], e["count"]] for e in command.all("evaluated")}


def _archive(directory: Path) -> None:
    train("run", ARCHIVED, directory, "--workers", 4, "--stages", 2, "--save-every", 2, steps=ARCHIVED_STEPS)
    run = directory / "run.json"
    run.write_text(run.read_text().replace(f"{ROOT}/", ""))  # The job file's path, which only `replay` reads.
    with tarfile.open(ARCHIVE, "w:xz") as archive:
        archive.add(directory, "run", filter=lambda entry: entry.replace(uname="", gname="", deep=False))


def main() -> None:
    subprocess.run(["git", "diff", "--exit-code", "--stat", COMMIT, "--", "src", "examples"], cwd=ROOT, check=True)
    assert socket.gethostname() == "localhost", __doc__
    with tempfile.TemporaryDirectory() as folder:
        examples = {name: results(train("reference", name, Path(folder, name))) for name in SETTINGS}
        _archive(Path(folder, "run"))
    GOLDEN.write_text(
        json.dumps({"commit": COMMIT, "libc": platform.libc_ver(), "examples": examples}, indent=1) + "\n"
    )


if __name__ == "__main__":
    main()
