"""Runs a checker's trials on false weights in a fork, where the job's hooks can neither save nor send them."""

import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress

import psutil
import torch

from unbroken.agent.job_processes import unshare_file_offsets
from unbroken.agent.linux import die_with_parent
from unbroken.agent.preflight_runner.confinement import confine, disconnect

_POLL_SECONDS, _MOST_SLEEPS = 0.005, 200
_FOUND = 77
"""The exit status of a trial that returned True."""


class ConfinedTrials:
    """A trial that fails counts as False. Once one has waited, as for a thread that a fork lacks, no more are made."""

    def __init__(self) -> None:
        self._sleeps = 0

    def __call__(self, trial: Callable[[], bool]) -> bool:
        if self._sleeps >= _MOST_SLEEPS:
            return False
        parent, self._sleeps = os.getpid(), 0
        if (child := os.fork()) == 0:
            try:
                die_with_parent(parent)
                torch.set_num_threads(1)  # The parent's pool of threads is gone.
                torch.compiler.set_stance("force_eager")
                unshare_file_offsets()
                disconnect()
                confine()
                os._exit(_FOUND if trial() else 0)
            finally:
                os._exit(0)
        process = psutil.Process(child)
        while not (ended := os.waitpid(child, os.WNOHANG))[0]:
            with suppress(OSError):  # The agent raises this process's priority when the run has to wait for it.
                os.sched_setscheduler(child, os.sched_getscheduler(0), os.sched_param(0))
            self._sleeps += process.status() == psutil.STATUS_SLEEPING
            if self._sleeps >= _MOST_SLEEPS:
                os.kill(child, signal.SIGKILL)
            time.sleep(_POLL_SECONDS)
        return os.waitstatus_to_exitcode(ended[1]) == _FOUND
