"""Records own_optimizers.tar.xz with commit 11de66a, in the way that record.py describes. Never record it again.

That commit also needs a copy of tests/jobs/exact/usual.py.
For each case it holds a run that has stopped, and in CASE.json the hashes that the commit gives for the later steps.
"""

import json
import tarfile
import tempfile
from pathlib import Path

from tests.support.harness import JOBS, ROOT, Command, sets, unbroken

ARCHIVE = Path(__file__).with_name("own_optimizers.tar.xz")
CASES = {
    "muon": ("usual", {"recipe": "Muon and AdamW"}, 6),
    "masters": ("usual", {"recipe": "masters beside"}, 6),
    "look-ahead": ("usual", {"recipe": "Lookahead", "tied": True}, 6),
    "average": ("usual", {"recipe": "an average in a list"}, 6),
    "scheduler": ("scheduled", {"scheduler": "a deque"}, 5),
    "held-optimizers": ("held", {"optimizer": "Phases"}, 115),
    "records": ("held", {"optimizer": "late records"}, 115),
    "added-group": ("recipes", {"optimizer": "unfreezing"}, 115),
    "hook-of-a-scheduler": ("across", {"scheduler": "hooks a later look-ahead"}, 6),
}
"""The job's file, its arguments, and the step at which the run stopped."""
LATER_STEPS = 7


def train(
    command: str, case: str, directory: Path, *flags: object, more: int = LATER_STEPS, status: int = 0
) -> Command:
    file, arguments, saved = CASES[case]
    job = JOBS / "exact" / f"{file}.py", *sets(**arguments, steps=saved + more)
    return unbroken(command, *job, "--dir", directory, "--arithmetic", "portable", "--json", *flags, status=status)


def last_hashes(command: Command) -> list[str]:
    return [event["hash"] for event in command.all("step")][-LATER_STEPS:]


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, tarfile.open(ARCHIVE, "w:xz") as archive:
        for case in CASES:
            train("reference", case, run := Path(folder, case), more=0)
            record = json.loads((run / "run.json").read_text().replace(f"{ROOT}/", ""))
            del record["checksum"]
            (run / "run.json").write_text(json.dumps(record, indent=1))
            whole = train("reference", case, Path(folder, f"{case}-whole"))
            (results := run.with_suffix(".json")).write_text(json.dumps(last_hashes(whole)))
            for path in (run, results):
                archive.add(path, path.name, filter=lambda entry: entry.replace(uname="", gname="", deep=False))


if __name__ == "__main__":
    main()
