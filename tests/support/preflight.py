"""Runs the preflight of many jobs from one process, since importing PyTorch for each would take far longer."""

import json
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path

from tests.support.harness import PATIENCE, ROOT, sets
from unbroken.agent.processes.fork_client import warm_environment
from unbroken.device.arithmetic import Arithmetic
from unbroken.errors import UnbrokenError
from unbroken.numerics.job_file import JobFile

Outcome = tuple[int, str]
"""The exit status that a command would have, and its message."""


def outcomes(job: Path, cases: Mapping[str, Mapping[str, object]], memory: int = 1 << 31) -> dict[str, Outcome]:
    """`cases` maps a label to the arguments of `job()`. The result has the same labels."""
    request = [str(job), memory, {name: sets(**arguments)[1::2] for name, arguments in cases.items()}]
    command = [sys.executable, "-m", "tests.support.preflight", json.dumps(request)]
    environment = warm_environment(Arithmetic())
    done = subprocess.run(command, env=environment, cwd=ROOT, stdout=subprocess.PIPE, check=True, timeout=PATIENCE)
    return {name: (status, message) for name, (status, message) in json.loads(done.stdout).items()}


def _outcome(file: JobFile, memory: int) -> Outcome:
    from unbroken.agent.checking.preflight_runner.runner import preflight
    from unbroken.agent.checking.preflight_runner.subprocesses import in_child

    try:
        list(in_child(lambda: "the job", lambda: [preflight(file, PATIENCE, memory)], object, 1, PATIENCE))
    except UnbrokenError as error:
        return error.status, str(error)
    return 0, ""


if __name__ == "__main__":
    from unbroken.agent.processes.fork_server import warm_up

    warm_up()
    path, memory, cases = json.loads(sys.argv[1])
    print(
        json.dumps({name: _outcome(JobFile(path, tuple(words), Arithmetic()), memory) for name, words in cases.items()})
    )
