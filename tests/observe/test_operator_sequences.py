"""Plays seeded sequences of an operator's actions on a real run, and then removes or damages each of its files."""

import random
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.support.harness import JOBS, Bits, Command, sets, unbroken
from unbroken.checkpoint import ledger
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.store import open_store
from unbroken.errors import Refused
from unbroken.observe.verify import verify

JOB = JOBS / "recorded.py"
STEPS_PER_ACTION = 3


class Operator:
    """No action changes the job, so every step must have the bits of one `reference`."""

    def __init__(self, folder: Path, seed: int) -> None:
        self.random, self.directory, self.steps = random.Random(seed), folder / "run", STEPS_PER_ACTION
        self.actions = [self.stop, self.fork, self.go_back, self.retract, self.move]
        self.random.shuffle(self.actions)
        line = "reference", JOB, "--dir", folder / "reference", "--json"
        self.expected = unbroken(*line, *self.arguments(STEPS_PER_ACTION * (len(self.actions) + 2))).bits()

    @staticmethod
    def arguments(steps: int) -> list[str]:
        return sets(steps=steps, eval_every=4, kind="master")

    def start(self, directory: Path, *flags: object) -> Command:
        line = "run", JOB, "--dir", directory, "--json", "--workers", 1, "--deadline", 60, "--keep-saves", 3
        return Command(*line, *flags, *self.arguments(self.steps))

    def train(self, directory: Path, *flags: object) -> Bits:
        with self.start(directory, *flags) as run:
            assert run.wait().bits().items() <= self.expected.items()
            assert run.all("finished")[0]["hash"] == self.expected[self.steps][3]
        return run.bits()

    def checkpoints(self) -> list[int]:
        return saved_steps(open_store(str(self.directory)))

    def stop(self) -> None:
        with self.start(self.directory, "--stop-timeout", 120) as run:
            run.wait_for("step")
            run.process.send_signal(signal.SIGTERM)
            assert run.wait(status=None).bits().items() <= self.expected.items()
        assert (result := verify(str(self.directory))).ok, result
        self.train(self.directory)

    def fork(self) -> None:
        parent = f"{self.directory}@{self.random.choice(self.checkpoints())}"
        self.directory = self.directory.with_name("forked")
        self.train(self.directory, "--init-from", parent)

    def go_back(self, *flags: object) -> None:
        self.train(self.directory, "--from-save", self.random.choice(self.checkpoints()), *flags)

    def retract(self) -> None:
        self.go_back("--retract")

    def move(self) -> None:
        self.directory = self.directory.rename(self.directory.with_name("moved"))
        self.train(self.directory)


def flip_a_bit(path: Path) -> None:
    data = bytearray(path.read_bytes() or b" ")
    data[len(data) // 2] ^= 0x80
    path.write_bytes(data)


def findings(directory: Path) -> str:
    try:
        return "\n".join(text for found in verify(str(directory)).findings.values() for text in found)
    except Refused as error:
        return str(error)


def unnoticed_files(directory: Path, harm: Callable[[Path], None]) -> list[Path]:
    """Harms each file in turn. If `verify` fails, it must name the file, or the log that a lost one was part of."""
    unnoticed = []
    for path in sorted(path for path in directory.rglob("*") if path.is_file()):
        sound, name = path.read_bytes(), path.relative_to(directory)
        harm(path)
        if not (found := findings(directory)):
            unnoticed.append(name)
        else:
            is_lost_from_a_log = not path.exists() and name.parts[0] in ("history", "ledger")
            assert (name.parts[0] if is_lost_from_a_log else str(name)) in found, f"{name}: {found}"
        path.write_bytes(sound)
    return unnoticed


@pytest.mark.parametrize(("seed", "harm"), [(1, Path.unlink), (2, flip_a_bit)], ids=["1-removed", "2-damaged"])
def test_verify_passes_exactly_the_runs_that_resume(seed: int, harm: Callable[[Path], None], tmp_path: Path) -> None:
    operator = Operator(tmp_path, seed)
    operator.train(operator.directory)
    for act in operator.actions:
        operator.steps += STEPS_PER_ACTION
        act()
        assert (result := verify(str(operator.directory), str(tmp_path / "reference"))).ok, result
        line = "replay", operator.directory, "--step", operator.steps, "--job", JOB
        unbroken(*line, *operator.arguments(operator.steps))

    # All the harm that `verify` lets pass is done at once, which needs only one resume for each checkpoint.
    unnoticed = unnoticed_files(shutil.copytree(operator.directory, tmp_path / "examined"), harm)
    operator.steps += 1
    for step in operator.checkpoints():
        copy = shutil.copytree(operator.directory, tmp_path / f"from-{step}")
        for name in unnoticed:
            harm(copy / name)
        timeline = ledger.read(open_store(str(copy))).timeline + 1
        assert min(operator.train(copy, "--from-save", step, "--timeline", timeline)) == step + 1
