"""A host that is stopped and continued as a whole, as by a scheduler or a throttle, goes on as a whole."""

import os
import select
import signal
import subprocess
import sys

from tests.support.harness import PATIENCE

_FORKS_FOR_EVER = """
import os
from unbroken.agent.processes.fork_client import detach

detach(os.getppid())
while True:
    if (child := os.fork()) == 0:
        os._exit(0)
    os.waitpid(child, 0)
    os.write(1, b".")
"""


def test_a_process_that_is_forked_meanwhile_does_not_stay_stopped() -> None:
    command = [sys.executable, "-c", _FORKS_FOR_EVER]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0, start_new_session=True) as server:
        try:
            for _ in range(200):
                assert select.select([server.stdout], [], [], PATIENCE)[0], "a child has stayed stopped"
                assert server.stdout.read(1 << 16)
                select.select([server.stdout], [], [], 0.0003)  # The next fork is then under way.
                os.killpg(server.pid, signal.SIGSTOP)
                os.killpg(server.pid, signal.SIGCONT)
        finally:
            os.killpg(server.pid, signal.SIGKILL)
