"""Hands the tests to xdist's workers: the longest first, and the simulation's to the background."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadScheduling
from xdist.workermanage import WorkerController

from tests.support.suite.priority import is_background
from tests.support.suite.record import Entry, Record

_BATCH_SECONDS = 40.0
"""A file's short tests stay together up to this time, so that few workers have to set up its fixtures."""
_SHORTEST = 0.05
_SIMULATION = "tests/simulation/"
"""These tests have a clock of their own, so no wait for a core can change their results."""
_UNRECORDED = Entry(only_computes=False, mean_seconds=10.0, longest_seconds=60.0)
"""A new test starts early, in case it is long."""


@dataclass
class Batch:
    """Tests of one file, by their places in the collection."""

    is_simulated: bool
    tests: list[int] = field(default_factory=list)
    seconds: float = 0.0
    longest_seconds: float = 0.0


def batches(node_ids: Sequence[str], record: Record) -> list[Batch]:
    """The longest comes first."""
    of_file: dict[str, list[Batch]] = defaultdict(list)
    for index, node_id in enumerate(node_ids):
        entry = record.get(node_id) or _UNRECORDED
        seconds = max(entry.mean_seconds, _SHORTEST)
        own = of_file[node_id.partition("::")[0]]
        if not own or own[-1].seconds + seconds > _BATCH_SECONDS:
            own.append(Batch(is_simulated=node_id.startswith(_SIMULATION)))
        batch = own[-1]
        batch.tests.append(index)
        batch.seconds += seconds
        batch.longest_seconds = max(batch.longest_seconds, entry.longest_seconds)
    everything = [batch for own in of_file.values() for batch in own]
    return sorted(everything, key=lambda batch: -max(batch.seconds, batch.longest_seconds))


class LongestFirst(LoadScheduling):
    """The `background` workers take only the simulation's tests. The others take those last."""

    def __init__(self, config: pytest.Config, log: Producer, record: Record, background: int) -> None:
        super().__init__(config, log)
        self._record, self._background = record, background
        if background >= self.numnodes:
            raise pytest.UsageError("--background must be less than -n.")
        self._batches: list[Batch] = []

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.node2collection.values()))
            self.pending[:] = range(len(self.collection))
            self._batches = batches(self.collection, self._record)
            for node in self.nodes:
                self._send_a_batch(node)
        for node in reversed(self.nodes):  # The worker with the longest batch gets the shortest second one.
            self.check_schedule(node)

    def check_schedule(self, node: WorkerController, duration: float = 0) -> None:
        """A worker begins a test only when it knows the next one, or that there is none."""
        while not node.shutting_down and len(self.node2pending[node]) < 2:
            if not self._send_a_batch(node):
                node.shutdown()

    def remove_node(self, node: WorkerController) -> str | None:
        """If it has crashed, its other tests go to the next worker that is free, such as its successor."""
        if unfinished := self.node2pending[node][1:]:
            self._batches.insert(0, Batch(is_simulated=False, tests=unfinished))
        return super().remove_node(node)

    def _send_a_batch(self, node: WorkerController) -> bool:
        batch = next((batch for batch in self._batches if batch.is_simulated), None)
        if not is_background(node.gateway.id, self._background):
            batch = next((batch for batch in self._batches if not batch.is_simulated), batch)
        if batch is None:
            return False
        self._batches.remove(batch)
        sent = set(batch.tests)
        self.pending[:] = [index for index in self.pending if index not in sent]
        self.node2pending[node] += batch.tests
        node.send_runtest_some(batch.tests)
        return True
