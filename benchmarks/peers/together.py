"""Starts a peer's commands, given as JSON, on this machine. It ends them all when the first one ends."""

import json
import os
import signal
import subprocess
import sys

from machine import signal_family


def main() -> None:
    processes = [subprocess.Popen(words) for words in json.loads(sys.argv[1])]
    ended, status = os.wait()
    for process in (process for process in processes if process.pid != ended):
        signal_family(process.pid, signal.SIGKILL)
    sys.exit(os.waitstatus_to_exitcode(status))


if __name__ == "__main__":
    main()
