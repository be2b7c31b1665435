"""tests/record.tsv: what each test function needs, and how long its cases take. `make record` writes it.

The record decides only when and where a test runs. A test that it lacks, or describes wrongly, still runs in CI.
"""

import statistics
from collections import defaultdict
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

import pytest

_HEADER = "# Written by `make record`. Columns: test, what it needs, mean and longest seconds of its cases.\n"


class Need(IntEnum):
    """What a test needs. Each includes those before it."""

    CORE = 0
    """It computes in its own process."""
    PROCESS = 1
    """It starts processes, but none that has a deadline."""
    CLOCK = 2
    """It starts a host or a server, opens a socket or sleeps. Its result may depend on how soon it gets a core."""


class Entry(NamedTuple):
    need: Need
    mean_seconds: float
    longest_seconds: float


def function_of(node_id: str) -> str:
    """A test's name without its parameters."""
    return node_id.partition("[")[0]


class Record:
    def __init__(self, path: Path) -> None:
        self._path = path
        self.entries: dict[str, Entry] = {}
        for line in path.read_text().splitlines()[1:] if path.exists() else ():
            function, need, mean, longest = line.split("\t")
            self.entries[function] = Entry(Need[need.upper()], float(mean), float(longest))

    def get(self, node_id: str) -> Entry | None:
        return self.entries.get(function_of(node_id))

    def write(self) -> None:
        """Leaves out the tests that no longer exist."""
        lines, sources = [_HEADER], dict[str, str]()
        for function, (need, mean, longest) in sorted(self.entries.items()):
            file, *_, name = function.split("::")
            if file not in sources:
                path = self._path.parents[1] / file
                sources[file] = path.read_text() if path.exists() else ""
            if name in sources[file]:
                lines.append(f"{function}\t{need.name.lower()}\t{mean:.1f}\t{longest:.1f}\n")
        self._path.write_text("".join(lines))


class Recorder:
    """Updates the record from the reports of this run."""

    def __init__(self, record: Record, is_quick: bool) -> None:
        self._record, self._is_quick = record, is_quick
        self._needs: dict[str, Need] = defaultdict(lambda: Need.CORE)
        self._seconds: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        function = function_of(report.nodeid)
        self._needs[function] = max(self._needs[function], Need(getattr(report, "need", Need.CLOCK)))
        self._seconds[function][report.nodeid] += report.duration

    def pytest_sessionfinish(self) -> None:
        entries = self._record.entries
        for function, need in self._needs.items():
            seconds = self._seconds[function].values()
            if not self._is_quick or need == Need.CORE:
                entries[function] = Entry(need, statistics.fmean(seconds), max(seconds))
            elif function in entries:  # The test was cut short, so its time says nothing, and it may need more.
                entries[function] = entries[function]._replace(need=Need.CLOCK)
        self._record.write()
