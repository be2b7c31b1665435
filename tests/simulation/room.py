"""The promise that a store needs room for one save more than it keeps."""

from typing import TYPE_CHECKING

from tests.simulation.world import Violation
from unbroken.saves.manifest import try_of
from unbroken.wire.messages import Turn
from unbroken.wire.settings import KEPT

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader
    from tests.simulation.run import Run


class Room:
    def __init__(self, run: "Run") -> None:
        self.refused: set[Turn] = set()
        """The saves for which the store has failed to be tidied, and has not succeeded since."""
        self._run = run
        self._turn = Turn(0, 0)
        """Of the latest save that has asked for room."""
        self._awaited: set[str] = set()
        self._late: set[str] = set()
        """What has come since from those that nobody can wait for: the silent, the lost, and rivals."""

    def asked(self, leader: "Leader", turn: Turn) -> None:
        if turn > self._turn:
            self._turn, self._late, live = turn, set(), leader.machine.roster.live
            writings = {worker: live[worker].writing for worker in leader.machine.saving.save.writers}
            self._awaited = {worker for worker, writing in writings.items() if not (writing and writing.silent)}

    def stored(self, path: str) -> None:
        files, paths = self._run.storage.files, self._run.world.paths
        if not path.startswith("saves/") or path not in files.data or self._run.checks.damaged:
            return
        _, turn = try_of(path) or (0, None)
        if turn and turn > self._turn:
            raise Violation("room", f"{path} was written before room was made for it")
        if turn != self._turn:
            self._late.add(path)
            paths["shard landed late"] += bool(turn)
            if turn and self._run.storage.uploads[path].name in self._awaited:
                raise Violation("room", f"{path} landed after its writer was taken to have stopped")
        elif len(folders := {file.split("/")[1] for file in set(files.list("saves")) - self._late}) > KEPT + 1:
            paths["saved in a store that cannot be tidied"] += 1
            if turn not in self.refused:
                raise Violation("room", f"the store holds {', '.join(sorted(folders))}")
