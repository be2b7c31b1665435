"""Checks that the store never needs room for more than one checkpoint beyond those that are kept."""

from typing import TYPE_CHECKING

from tests.simulation.world import Violation
from unbroken.checkpoint.manifest import attempt_of, step_of
from unbroken.comm.messages import SequenceNumber
from unbroken.comm.settings import KEPT

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run


class CapacityCheck:
    def __init__(self, run: "Run") -> None:
        self.refused: set[SequenceNumber] = set()
        """The checkpoint attempts for which a clean-up of the store has failed, and none has succeeded since."""
        self._run = run
        self._seq = SequenceNumber(0, 0)
        """Of the latest checkpoint attempt that has asked for a clean-up."""
        self._saved = 0
        """The newest step that had been reported as saved by then."""
        self._awaited: set[str] = set()
        """That attempt's writers, which must have stopped their uploads for earlier attempts."""
        self._late: set[str] = set()
        """The files that silent writers, lost writers and rivals have stored since. Nobody can wait for those."""
        self._urgent: set[str] = set()
        """The files of emergency checkpoints since. Those wait for no clean-up, so together they get one more place."""

    def asked(self, leader: "Leader", seq: SequenceNumber) -> None:
        if seq > self._seq:
            self._seq, self._late, self._urgent, live = seq, set(), set(), leader.machine.membership.live
            self._run.storage.faults.was_stale, self._saved = False, self._run.checks.saved
            writings = {worker: live[worker].writing for worker in leader.machine.checkpointing.checkpoint.writers}
            self._awaited = {worker for worker, writing in writings.items() if not (writing and writing.silent)}

    def stored(self, path: str) -> None:
        files, paths = self._run.storage.files, self._run.world.paths
        if not path.startswith("saves/") or path not in files.data or self._run.checks.damaged:
            return
        if "-emergency-" in path or (path.endswith("manifest.json") and self._is_from_a_worker()):
            self._urgent.add(path)
            paths["emergency checkpoint written"] += path.endswith("manifest.json")
            self._check_room(KEPT + 2, self._late)
            return
        _, seq = attempt_of(path) or (0, None)
        if seq and seq > self._seq:
            raise Violation("capacity", f"{path} was written before room was made for it")
        if seq != self._seq:
            self._late.add(path)
            paths["shard landed late"] += bool(seq)
            if seq and self._run.storage.client.name in self._awaited:
                raise Violation("capacity", f"{path} landed after its writer was taken to have stopped")
        else:
            self._check_room(KEPT + 1, self._late | self._urgent)
            self._check_room(KEPT + 2, self._late)

    def _check_room(self, limit: int, exempt: set[str]) -> None:
        if len(folders := self._folders(exempt)) > limit:
            self._run.world.paths["saved in a store that cannot be cleaned up"] += 1
            # Nobody can delete what a listing for this attempt's clean-up has left out.
            if self._seq not in self.refused and not self._run.storage.faults.was_stale:
                raise Violation("capacity", f"the store holds {', '.join(sorted(folders))}")

    def _is_from_a_worker(self) -> bool:
        return self._run.storage.client.name in self._run.workers

    def _folders(self, exempt: set[str]) -> set[str]:
        """The manifest of a commit that was cut short may stay by itself, but only until the run has saved as far."""
        paths = set(self._run.storage.files.list("saves")) - exempt
        counted = (path for path in paths if not path.endswith("/manifest.json") or step_of(path) <= self._saved)
        return {path.split("/")[1] for path in counted}
