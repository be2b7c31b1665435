"""Tests that train in their own process use one thread, as workers do. More threads would compete for the cores."""

import os
import secrets
from collections.abc import Generator, Iterator

import pytest
import torch

torch.set_num_threads(1)

_MAY_SKIP = ("support/browser.py", "test_deploy.py", "test_recipes.py", "suite/quick.py")
"""They need a browser, systemd or a model hub, and inject no fault. A quick run leaves tests to the full one."""


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """As root, a skipped test fails, so that CI cannot pass without its fault tests."""
    report = yield
    if report.skipped and isinstance(report.longrepr, tuple) and os.geteuid() == 0:
        file, _, reason = report.longrepr
        if not file.endswith(_MAY_SKIP):
            report.outcome, report.longrepr = "failed", f"As root, this test must run. {reason}"
    return report


@pytest.fixture(scope="session", autouse=True)
def _notes_of_shared_fixtures(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        patch.delenv("PYTEST_ADDOPTS", raising=False)  # Or a test's own pytest would take this run's flags.
        yield


@pytest.fixture(autouse=True)
def _own_notes(_notes_of_shared_fixtures: None) -> Iterator[None]:
    """Hosts keep notes in the user's home. Each test gets a place of its own instead."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", os.path.join(os.environ["XDG_STATE_HOME"], secrets.token_hex(8)))
        yield
