"""`--shuffle SEED`: runs the tests in an order that the seed decides, to show one that depends on another."""

import random

import pytest


class Shuffle:
    def __init__(self, seed: int) -> None:
        self._seed = seed

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        random.Random(self._seed).shuffle(items)

    def pytest_terminal_summary(self, terminalreporter: pytest.TerminalReporter) -> None:
        terminalreporter.write_line(f"The order was that of --shuffle {self._seed}.")
