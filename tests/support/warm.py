"""Runs `unbroken` commands as forks of one process that has imported PyTorch, which saves seconds for each."""

import json
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from typing import Self

from tests.support.harness import ROOT, Bits, Event, bits_of
from unbroken.agent.processes.fork_client import warm_environment
from unbroken.device.arithmetic import Arithmetic


@dataclass(frozen=True)
class Ended:
    output: str
    errors: str

    @property
    def events(self) -> list[Event]:
        return [json.loads(line) for line in self.output.splitlines() if line.startswith("{")]

    def bits(self) -> Bits:
        return bits_of(self.events)


class WarmCommands:
    """Suits `reference` and the commands that read a run. They get this process's environment variables."""

    def __init__(self, arithmetic: Arithmetic) -> None:
        self._arithmetic = arithmetic
        command, environment = [sys.executable, "-m", "tests.support.warm"], warm_environment(arithmetic)
        pipe = subprocess.PIPE
        self._server = subprocess.Popen(command, env=environment, cwd=ROOT, stdin=pipe, stdout=pipe, text=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._server.kill()
        self._server.communicate()

    def __call__(self, *words: object, status: int = 0) -> Ended:
        assert self._server.stdin and self._server.stdout
        request = [list(map(str, words)), warm_environment(self._arithmetic)]
        print(json.dumps(request), file=self._server.stdin, flush=True)
        found, output, errors = json.loads(self._server.stdout.readline())
        assert found == status, f"exit status {found}\n{output}\n{errors}"
        return Ended(output, errors)


def _serve() -> None:
    from unbroken.agent.processes.fork_server import warm_up
    from unbroken.cli.main import main

    warm_up()
    for line in sys.stdin:
        words, environment = json.loads(line)
        with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as errors:
            if (child := os.fork()) == 0:
                os.dup2(output.fileno(), 1)
                os.dup2(errors.fileno(), 2)
                os.environ.update(environment)
                sys.argv = ["unbroken", *words]
                main()
            status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
            output.seek(0)
            errors.seek(0)
            print(json.dumps([status, output.read(), errors.read()]), flush=True)


if __name__ == "__main__":
    _serve()
