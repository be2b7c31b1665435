"""One host on which the same thing keeps going wrong, however often it is given work."""

from typing import TYPE_CHECKING

from tests.simulation.network import Cut
from tests.simulation.world import DEADLINE

if TYPE_CHECKING:
    from tests.simulation.run import Run
    from tests.simulation.worker import Worker


class BadHost:
    """scenario.py lists the defects."""

    def __init__(self, run: "Run") -> None:
        self.name = self.defect = ""
        self._run = run
        self._cuts: list[Cut] = []

    def spoil(self, name: str, defect: str) -> None:
        run, self.name, self.defect = self._run, name, defect
        run.world.note(name, f"a bad host {defect}")
        run.faults.injected["spoil_host"] += 1
        if defect == "raises":
            run.errors.bad_host = name
        elif defect in ("loses the store", "hangs on the store"):
            self._cuts = [Cut(frozenset([name]), frozenset(["store"]))]
            run.storage.silent_to.update([name] * (defect == "hangs on the store"))
        elif defect == "is cut off from its peers":
            slots = [f"{host.name}-{index}" for host in run.hosts for index in range(host.size)]
            workers = {f"{slot}-{start}" for slot in slots for start in range(20)}
            own = frozenset(worker for worker in workers if worker.startswith(f"{name}-"))
            self._cuts = [Cut(own, frozenset(workers - own)), Cut(frozenset(workers - own), own)]
        run.network.cuts += self._cuts

    def mend(self) -> None:
        run = self._run
        run.world.note(self.name, "a bad host was mended")
        run.storage.silent_to.discard(self.name)
        for worker in run.workers.values():
            if worker.host == self.name and self.defect == "hangs on the store":  # Its write would never return.
                worker.kill()
        self.defect = ""
        run.errors.is_mended = True
        while self._cuts:
            run.network.cuts.remove(self._cuts.pop())

    def in_pass(self, worker: "Worker") -> None:
        if worker.host != self.name:
            return
        if self.defect == "hangs":
            worker.hang = 10 * DEADLINE
        elif self.defect == "crashes":
            worker.crash()
        elif self.defect == "flips bits":
            worker.trainer.flip()
        elif self.defect == "miscomputes":
            worker.trainer.miscomputes = True
        elif self.defect == "missums":
            worker.trainer.missums = True
