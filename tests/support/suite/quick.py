"""`make quick`: the short tests that need no process, socket or sleep.

The record says which tests those are. One that it lists as quick fails if it does any of the three.
A new test is tried, and left to `make test` as soon as it does one. So nobody keeps a list by hand.
"""

from collections.abc import Generator

import pytest

from tests.support.suite.record import Entry, Record
from tests.support.suite.watch import Watch

_MEAN_SECONDS, _LONGEST_SECONDS = 1.5, 10.0


def is_quick(entry: Entry) -> bool:
    is_short = entry.mean_seconds <= _MEAN_SECONDS and entry.longest_seconds <= _LONGEST_SECONDS
    return entry.only_computes and is_short


class QuickRun:
    def __init__(self, record: Record, watch: Watch, lenient: bool) -> None:
        """A `lenient` run corrects the record, so it treats every test as a new one."""
        self._record, self._watch, self._lenient = record, watch, lenient

    def pytest_collection_modifyitems(self, config: pytest.Config, items: list[pytest.Item]) -> None:
        slow = {item for item in items if (entry := self._record.get(item.nodeid)) and not is_quick(entry)}
        items[:] = [item for item in items if item not in slow]
        config.hook.pytest_deselected(items=list(slow))

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_makereport(self, item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
        report = yield
        has_ended = report.when == "call" or (report.when == "setup" and not report.passed)
        if not (self._watch.deed and has_ended):
            return report
        vars(report).pop("wasxfail", None)
        if self._record.get(item.nodeid) and not self._lenient:
            remedy = f"If it must, run `pytest --record {item.location[0]}`."
            report.outcome, report.longrepr = "failed", f"This quick test {self._watch.deed}. {remedy}"
        else:
            report.outcome, report.longrepr = "skipped", (__file__, 0, f"Not quick: it {self._watch.deed}.")
        return report
