"""Records older.tar.xz with commit 31758e7, in the way that record.py describes. Never record it again.

For each case it holds a run of `SAVED` steps, and in CASE.json the hashes that the commit gives for `STEPS` steps.
"""

import json
import re
import tarfile
import tempfile
from collections.abc import Iterable
from pathlib import Path

from tests.golden.older_job import CASES
from tests.support.harness import ROOT, Command, sets, unbroken

ARCHIVE, JOB = Path(__file__).with_name("older.tar.xz"), Path(__file__).with_name("older_job.py")
SAVED, STEPS = 3, 6


def train(
    command: str, case: str, directory: object, *flags: object, steps: int = STEPS, status: int = 0, job: Path = JOB
) -> Command:
    line = job, "--dir", directory, "--arithmetic", "portable", "--json", *flags, *sets(case=case, steps=steps)
    return unbroken(command, *line, status=status)


def hashes(command: Command) -> list[str]:
    return [event["hash"] for event in command.all("step")]


def record(file: Path, job: Path, cases: Iterable[str]) -> None:
    with tempfile.TemporaryDirectory() as folder, tarfile.open(file, "w:xz") as archive:
        for case in cases:
            train("reference", case, run := Path(folder, case), steps=SAVED, job=job)
            portable = (run / "run.json").read_text().replace(f"{ROOT}/", "")
            (run / "run.json").write_text(re.sub(r',\n "checksum": .*', "", portable))  # It covers the path too.
            whole = train("reference", case, Path(folder, f"{case}-whole"), job=job)
            (results := run.with_suffix(".json")).write_text(json.dumps(hashes(whole)))
            for path in (run, results):
                archive.add(path, path.name, filter=lambda entry: entry.replace(uname="", gname="", deep=False))


if __name__ == "__main__":
    record(ARCHIVE, JOB, CASES)
