"""Helpers for checkpoint tests: runs that continue until they are stopped, and a comparison with the reference."""

import secrets
from pathlib import Path

from tests.support.harness import JOBS, Command, bits_of, sets, unbroken
from unbroken.checkpoint.catalog import read_manifest, saved_steps
from unbroken.checkpoint.store import open_store
from unbroken.observe.verify import verify

JOB = JOBS / "keepsake.py"
UNHURRIED = {"KEEPSAKE_SECONDS": "0.003"}


def start(directory: object, *flags: object, command: str = "run", job: Path = JOB, **arguments: object) -> Command:
    env = UNHURRIED | {"UNBROKEN_TOKEN": "the secret of a test"}
    return Command(command, job, "--dir", directory, "--json", *flags, *sets(**arguments), env=env)


def run(directory: object, *flags: object, status: int = 0, **arguments: object) -> Command:
    with start(directory, *flags, **arguments) as command:  # type: ignore[arg-type]
        return command.wait(status)


def last(command: Command, kind: str) -> int:
    """The highest step among the events of this kind, or 0."""
    return int(max((event["step"] for event in command.all(kind)), default=0))


def step_on(command: Command, steps: int = 3) -> None:
    """Waits until that many more steps are done."""
    goal = last(command, "step") + steps
    command.wait_for("step", lambda event: event["step"] >= goal, since=len(command.events))


def assert_exact(directory: object, tmp_path: Path, *commands: Command, **arguments: object) -> None:
    """Asserts that the newest checkpoint, the history and the commands' events equal the reference's bit for bit."""
    store, reference_dir = open_store(str(directory)), tmp_path / f"reference-{secrets.token_hex(4)}"
    steps = saved_steps(store)[-1]
    reference = unbroken("reference", JOB, "--dir", reference_dir, "--json", *sets(**arguments, steps=steps))
    assert read_manifest(store, steps).layer_states == read_manifest(open_store(str(reference_dir)), steps).layer_states
    printed = bits_of([event for command in commands for event in command.events])
    assert {step: bits for step, bits in printed.items() if step <= steps}.items() <= reference.bits().items()
    result = verify(str(directory), str(reference_dir))
    assert result.ok and result.compared == steps, str(result)
