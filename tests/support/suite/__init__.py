"""The pytest plugin that runs the suite. pyproject.toml loads it.

- record.py: what each test needs and how long it takes, as a run has measured it.
- watch.py: finds out what a test needs, by watching it.
- quick.py: `make quick`, which runs the tests that need nothing but a core.
- scheduler.py and priority.py: which test runs when, and which gives way to which.
- isolation.py: no test finds what another has left in the process.
- shuffle.py: `make shuffled`, which shows a test that does.
"""

import pytest
from xdist.remote import Producer

from tests.support.suite.isolation import Isolation
from tests.support.suite.priority import Yielding, is_background
from tests.support.suite.quick import QuickRun
from tests.support.suite.record import Record, Recorder
from tests.support.suite.scheduler import LongestFirst
from tests.support.suite.shuffle import Shuffle
from tests.support.suite.watch import Watch


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help="run only short tests without a process, socket or sleep")
    parser.addoption("--record", action="store_true", help="write what the tests need and take to tests/record.tsv")
    about = "this many of the -n workers run only the simulation, on cores that would be idle"
    parser.addoption("--background", type=int, default=0, metavar="N", help=about)
    parser.addoption("--shuffle", type=int, metavar="SEED", help="run the tests in the order that this seed gives")


def pytest_configure(config: pytest.Config) -> None:
    is_quick, records = config.getoption("quick"), config.getoption("record")
    record, is_worker = _record(config), hasattr(config, "workerinput")
    config.pluginmanager.register(Isolation())
    if (seed := config.getoption("shuffle")) is not None:
        config.pluginmanager.register(Shuffle(seed))
    if is_quick or records:
        config.pluginmanager.register(watch := Watch(forbids=is_quick))
    if is_quick:
        config.pluginmanager.register(QuickRun(record, watch, lenient=records))
    if records and not is_worker:
        config.pluginmanager.register(Recorder(record, is_quick))
    if is_worker and is_background(config.workerinput["workerid"], config.getoption("background")):
        config.pluginmanager.register(Yielding())


def pytest_xdist_make_scheduler(config: pytest.Config, log: Producer) -> LongestFirst | None:
    if config.getoption("dist") != "load" or config.getoption("shuffle") is not None:  # "load" is the default.
        return None
    return LongestFirst(config, log, _record(config), config.getoption("background"))


def _record(config: pytest.Config) -> Record:
    return Record(config.rootpath / "tests" / "record.tsv")
