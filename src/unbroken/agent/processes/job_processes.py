"""Lets a job start processes of its own, as a script can, and keeps them from outliving the process that it ran in."""

import fcntl
import os
import signal
import stat
from collections.abc import Iterable
from contextlib import suppress

import psutil

from unbroken.comm.system import do_nothing

STARTED_BY = "UNBROKEN_STARTED_BY"
"""An environment variable that all descendants of a fork server inherit, with a mark of its client."""


def ignore_sigterm() -> None:
    """The agent decides how the run stops."""
    signal.signal(signal.SIGTERM, do_nothing)


def let_forks_be_terminated() -> None:
    """Gives the job's forks the default SIGTERM, on which `multiprocessing` relies. Call it once in a process."""

    def in_fork() -> None:
        signal.set_wakeup_fd(-1)  # Or a worker would take the fork's signals for its own.
        if signal.getsignal(signal.SIGTERM) is do_nothing:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        unblock()

    def unblock() -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])

    # A fork may be terminated before its first instruction, so the signal waits until `in_fork` has run.
    os.register_at_fork(
        before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]),
        after_in_parent=unblock,
        after_in_child=in_fork,
    )


def prepare_fork() -> None:
    """Call it first in a fork of a process that has loaded the job."""
    os.environ["TOKENIZERS_PARALLELISM"] = "false"  # A tokenizer would wait for threads that only the parent has.
    _unshare_file_offsets()


def _unshare_file_offsets() -> None:
    """In a fork, reopens the files that are open for reading. Its reads would otherwise move the parent's offset."""
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            reads = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
            if reads and stat.S_ISREG(os.fstat(descriptor).st_mode):
                offset = os.lseek(descriptor, 0, os.SEEK_CUR)
                with open(f"/proc/self/fd/{descriptor}", "rb", buffering=0) as own:
                    own.seek(offset)
                    os.dup2(own.fileno(), descriptor, inheritable=os.get_inheritable(descriptor))


def kill_with_descendants(children: Iterable[psutil.Process]) -> None:
    """Kills and reaps them. This process must adopt orphans, so that it can reap the descendants too."""
    for child in children:
        with suppress(psutil.Error):
            for process in (family := [child, *child.children(recursive=True)]):
                with suppress(psutil.Error):
                    process.kill()
            for process in family:  # Parents come before their children.
                with suppress(ChildProcessError):
                    os.waitpid(process.pid, 0)


def kill_all_with_this_mark() -> None:
    """For a fork server whose agent has died. Nobody else would end the processes that the job has started."""

    def is_marked(process: psutil.Process) -> bool:
        with suppress(psutil.Error):
            return process.pid != os.getpid() and process.environ().get(STARTED_BY) == os.environ[STARTED_BY]
        return False

    kill_with_descendants(filter(is_marked, psutil.process_iter()))
