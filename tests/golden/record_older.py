"""Records older.tar.xz with commit 31758e7, in the way that record.py describes. Never record it again.

For each case it holds a run of `SAVED` steps, and in CASE.json the hashes that the commit gives for `STEPS` steps.
"""

import json
import tarfile
import tempfile
from pathlib import Path

from tests.golden.older_job import CASES
from tests.support.harness import ROOT, Command, sets, unbroken

ARCHIVE, JOB = Path(__file__).with_name("older.tar.xz"), Path(__file__).with_name("older_job.py")
SAVED, STEPS = 3, 6


def train(command: str, case: str, directory: object, *flags: object, steps: int = STEPS, status: int = 0) -> Command:
    line = JOB, "--dir", directory, "--arithmetic", "portable", "--json", *flags, *sets(case=case, steps=steps)
    return unbroken(command, *line, status=status)


def hashes(command: Command) -> list[str]:
    return [event["hash"] for event in command.all("step")]


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, tarfile.open(ARCHIVE, "w:xz") as archive:
        for case in CASES:
            train("reference", case, run := Path(folder, case), steps=SAVED)
            (run / "run.json").write_text((run / "run.json").read_text().replace(f"{ROOT}/", ""))
            whole = train("reference", case, Path(folder, f"{case}-whole"))
            (results := run.with_suffix(".json")).write_text(json.dumps(hashes(whole)))
            for path in (run, results):
                archive.add(path, path.name, filter=lambda entry: entry.replace(uname="", gname="", deep=False))


if __name__ == "__main__":
    main()
