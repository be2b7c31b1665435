"""A worker that cannot be started again costs its host no other worker."""

import errno
from unittest.mock import Mock

import pytest

from unbroken.agent.processes.worker_processes import WorkerProcesses
from unbroken.errors import UnbrokenError


@pytest.mark.parametrize("error", [OSError(errno.EMFILE, "Too many open files"), UnbrokenError("No memory is left.")])
def test_a_restart_that_fails_is_repeated(error: Exception) -> None:
    warnings, child = [], Mock()
    settings = Mock(workers=1, deadline=5.0, max_restarts=1, machine="")
    fork_client = Mock(start=Mock(side_effect=[error, child]))
    workers = WorkerProcesses(settings, fork_client, Mock(), warnings.append)
    workers._slots[0].starts = 1
    workers.tend(now=100)
    assert not workers.children and str(error) in warnings[0]
    workers.tend(now=200)
    assert workers.children == [child]
