"""The pytest plugin that runs the suite. pyproject.toml loads it.

- record.py: what each test needs and how long it takes, as a run has measured it.
- watch.py: finds out what a test needs, by watching it.
- quick.py: `make quick`, which runs the tests that need nothing but a core.
"""

import pytest

from tests.support.suite.quick import QuickRun
from tests.support.suite.record import Record, Recorder
from tests.support.suite.watch import Watch


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help="run only short tests without a process, socket or sleep")
    parser.addoption("--record", action="store_true", help="write what the tests need and take to tests/record.tsv")


def pytest_configure(config: pytest.Config) -> None:
    is_quick, records = config.getoption("quick"), config.getoption("record")
    record = Record(config.rootpath / "tests" / "record.tsv")
    if is_quick or records:
        config.pluginmanager.register(watch := Watch(forbids=is_quick))
    if is_quick:
        config.pluginmanager.register(QuickRun(record, watch, lenient=records))
    if records and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder(record, is_quick))
