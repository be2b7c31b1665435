"""Starts a peer's commands, given as JSON, on this machine. When the first process exits, it kills the others."""

import json
import os
import signal
import subprocess
import sys

from harness.machine import signal_tree


def main() -> None:
    processes = [subprocess.Popen(argv) for argv in json.loads(sys.argv[1])]
    ended, status = os.wait()
    for process in (process for process in processes if process.pid != ended):
        signal_tree(process.pid, signal.SIGKILL)
    sys.exit(os.waitstatus_to_exitcode(status))


if __name__ == "__main__":
    main()
