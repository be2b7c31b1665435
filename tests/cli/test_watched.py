"""A command that runs in a watched child ends as it would in a process of its own."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager

import psutil
import pytest

from tests.support.servers import eventually

_COMMAND = """
import os, signal, sys, time
from unbroken.cli.watched import watched

def wait():
    print(os.getpid(), flush=True)
    while True:
        time.sleep(0.01)

def command():
    exec(sys.argv[2])
    return 0

exec(sys.argv[1])
sys.exit(watched(command))
"""
_INTERRUPTIBLE = "signal.signal(signal.SIGINT, signal.default_int_handler)"


@contextmanager
def _watching(code: str, before: str = "") -> Iterator["subprocess.Popen[str]"]:
    words = [sys.executable, "-c", _COMMAND, before, code]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as parent:
        try:
            yield parent
        finally:
            parent.kill()


def _waiting_child(parent: "subprocess.Popen[str]") -> int:
    assert parent.stdout
    return int(parent.stdout.readline())


@pytest.mark.parametrize(("number", "status"), [(signal.SIGTERM, 143), (signal.SIGKILL, -9)])
def test_the_child_ends_with_its_parent(number: int, status: int) -> None:
    with _watching("wait()") as parent:
        _waiting_child(parent)
        parent.send_signal(number)
        assert parent.communicate() == ("", "") and parent.returncode == status  # The child held those pipes too.


def test_a_child_that_is_killed_is_reported() -> None:
    with _watching("wait()") as parent:
        os.kill(_waiting_child(parent), signal.SIGKILL)
        assert "ended by a signal" in parent.communicate()[1] and parent.returncode == 137


def test_a_launcher_may_have_ignored_sigchld() -> None:
    with _watching("", before="signal.signal(signal.SIGCHLD, signal.SIG_IGN)") as parent:
        assert parent.communicate() == ("", "") and parent.returncode == 0


def test_ctrl_c_works_again_after_the_job_has_swallowed_it() -> None:
    with _watching("try: wait()\nexcept KeyboardInterrupt: wait()", before=_INTERRUPTIBLE) as parent:
        _waiting_child(parent)
        eventually(lambda: parent.send_signal(signal.SIGINT) or parent.poll(), "a second Ctrl-C to end the command")


def test_the_job_s_orphans_do_not_pile_up_as_zombies() -> None:
    with _watching("os.system('true &'); wait()") as parent:
        child = psutil.Process(_waiting_child(parent))
        eventually(lambda: psutil.Process(parent.pid).children() == [child], "the orphan to be reaped")
