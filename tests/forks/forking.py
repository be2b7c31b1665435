"""What the tests of forks share."""

import shutil
from dataclasses import dataclass, field
from pathlib import Path

from tests.support.harness import JOBS, Bits, sets
from tests.support.warm import Ended, WarmCommands

JOB = JOBS / "forkable.py"
FORKED_AT = 4


def after_the_fork(bits: Bits, step: int = FORKED_AT) -> Bits:
    return {number: results for number, results in bits.items() if number > step}


def contents(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@dataclass
class Forks:
    command: WarmCommands
    folder: Path
    _made: dict[str, tuple[Path, Bits]] = field(default_factory=dict)

    def reference(self, directory: object, *flags: object, status: int = 0, **arguments: object) -> Ended:
        return self.command("reference", JOB, "--dir", directory, "--json", *flags, *sets(**arguments), status=status)

    def parent(self, directory: Path, **arguments: object) -> Path:
        """Puts a run of `FORKED_AT` steps in `directory`."""
        return shutil.copytree(self._run(steps=FORKED_AT, **arguments)[0], directory)

    def control(self, **arguments: object) -> Bits:
        """The results of a run that is no fork."""
        return self._run(**arguments)[1]

    def _run(self, **arguments: object) -> tuple[Path, Bits]:
        if (key := repr(sorted(arguments.items()))) not in self._made:
            directory = self.folder / str(len(self._made))
            self._made[key] = directory, self.reference(directory, **arguments).bits()
        return self._made[key]
