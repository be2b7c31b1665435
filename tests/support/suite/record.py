"""tests/record.tsv: what each test function needs, and how long its cases take. `make record` writes it.

The record decides only when a test starts, and whether `make quick` has it.
A test that it lacks, or describes wrongly, still runs in CI.
"""

import statistics
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import pytest

_HEADER = "# Written by `make record`. Columns: test, whether it only computes, mean and longest seconds.\n"


class Entry(NamedTuple):
    only_computes: bool
    """Whether it starts no process, opens no socket and never sleeps."""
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
            function, only_computes, mean, longest = line.split("\t")
            self.entries[function] = Entry(only_computes == "yes", float(mean), float(longest))

    def get(self, node_id: str) -> Entry | None:
        return self.entries.get(function_of(node_id))

    def write(self) -> None:
        """Leaves out the tests that no longer exist."""
        lines, sources = [_HEADER], dict[str, str]()
        for function, (only_computes, mean, longest) in sorted(self.entries.items()):
            file, *_, name = function.split("::")
            if file not in sources:
                path = self._path.parents[1] / file
                sources[file] = path.read_text() if path.exists() else ""
            if name in sources[file]:
                lines.append(f"{function}\t{'yes' if only_computes else 'no'}\t{mean:.1f}\t{longest:.1f}\n")
        self._path.write_text("".join(lines))


class Recorder:
    """Updates the record from the reports of this run."""

    def __init__(self, record: Record, is_quick: bool) -> None:
        self._record, self._is_quick = record, is_quick
        self._with_deeds: set[str] = set()
        self._seconds: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        function = function_of(report.nodeid)
        if getattr(report, "deed", "crashes"):
            self._with_deeds.add(function)
        self._seconds[function][report.nodeid] += report.duration

    def pytest_sessionfinish(self) -> None:
        entries = self._record.entries
        for function, seconds in self._seconds.items():
            only_computes = function not in self._with_deeds
            if only_computes or not self._is_quick:
                entries[function] = Entry(only_computes, statistics.fmean(seconds.values()), max(seconds.values()))
            elif function in entries:  # The test was cut short, so its time says nothing.
                entries[function] = entries[function]._replace(only_computes=False)
        self._record.write()
