"""The user who gives --from-save, and the scheduler that runs that line again. Both run the real agent's code."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING

from tests.simulation.world import Process, Thread, Violation
from unbroken.agent.joining import going_back
from unbroken.checkpoint import catalog
from unbroken.checkpoint.store import Store, StoreError
from unbroken.errors import Damaged, Refused, WentBack
from unbroken.events import Started

if TYPE_CHECKING:
    from tests.simulation.run import Run

_Flags = tuple[int, int | None]
"""--from-save and --timeline."""


class User:
    def __init__(self, run: "Run") -> None:
        self._run, self._world = run, run.world
        self._obeyed: list[_Flags] = []
        self._lines = 0

    def go_back(self, then: Callable[[], None]) -> None:
        """Goes back to any checkpoint, and calls `then` once a host has got through that, or has been refused."""
        files = self._run.storage.files
        step = self._world.random.choice([0, *catalog.saved_steps(files)])
        again = any(start.from_step == step for start in self._run.checks.timelines.starts)
        self._world.paths["went back to the same step again"] += again
        self._start((step, self._run.checks.timelines.current + 1 if again else None), then)

    def repeat(self) -> None:
        """A late host has a line that was obeyed long ago."""
        if self._obeyed:
            self._world.paths["a spent --from-save was given again"] += 1
            self._start(self._world.random.choice(self._obeyed), lambda: None)

    def _start(self, flags: _Flags, then: Callable[[], None]) -> None:
        """Starts a host with these flags. It may crash at any point, and is then started again."""
        self._lines += 1
        host = Process(self._world, f"user{self._lines}", "user")
        Thread(host, partial(self._obey, host, flags, then))
        if self._world.chance(0.3):
            self._world.after(self._world.about(3 * self._run.storage.latency), host, self._crash, host, flags, then)

    def _crash(self, host: Process, flags: _Flags, then: Callable[[], None]) -> None:
        self._world.note(host.name, "crashed while going back")
        host.kill()
        self._start(flags, then)

    def _obey(self, host: Process, flags: _Flags, then: Callable[[], None]) -> None:
        spent = flags in self._obeyed
        start = Started(self._world.now + self._lines / 1e6, "etcd", flags[0], None, self._run.profile.steps)

        def work(store: Store) -> None:
            if going_back.go_back(store, start, going_back.FromSave(*flags)) and spent:
                raise Violation("timelines", f"--from-save {flags[0]} was obeyed a second time")
            self._obeyed.append(flags)

        with suppress(Refused, Damaged, WentBack):  # The checkpoint has gone meanwhile.
            while True:
                with suppress(StoreError):
                    self._run.storage.run(host, work)
                    break
        host.kill()
        then()
