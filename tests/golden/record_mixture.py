"""Records mixture.tar.xz with commit bbf2f81a, in the way that record.py describes. Never record it again.

It holds a run of a mixture, and a fork of it that has dropped a source. Beside each are the hashes that the commit
gives for the steps that follow: those of a resume, and for the fork also those of a further fork with all sources.
"""

import json
import shutil
import tarfile
import tempfile
from pathlib import Path

from tests.golden.record_older import hashes
from tests.support.harness import Command, sets, unbroken

ARCHIVE, JOB = Path(__file__).with_name("mixture.tar.xz"), Path(__file__).with_name("mixture_job.py")
RUNS = {"parent": (3, "abc"), "fork": (5, "ca")}
STEPS = 12


def train(directory: Path, steps: int, sources: str, *flags: object) -> Command:
    line = "--dir", directory, "--arithmetic", "portable", "--workers", 1, "--deadline", 60, "--json", *flags
    return unbroken("run", JOB, *line, *sets(steps=steps, sources=sources))


def main() -> None:
    with tempfile.TemporaryDirectory() as name, tarfile.open(ARCHIVE, "w:xz") as archive:
        folder, results = Path(name), {}
        train(folder / "parent", *RUNS["parent"])
        train(folder / "fork", *RUNS["fork"], "--init-from", folder / "parent")
        for run, (_, sources) in RUNS.items():
            results[run] = hashes(train(shutil.copytree(folder / run, folder / f"{run}-resumed"), STEPS, sources))
        results["further"] = hashes(train(folder / "further", STEPS, "abc", "--init-from", folder / "fork"))
        (folder / "hashes.json").write_text(json.dumps(results))
        for entry in (*RUNS, "hashes.json"):
            archive.add(folder / entry, entry, filter=lambda found: found.replace(uname="", gname="", deep=False))


if __name__ == "__main__":
    main()
