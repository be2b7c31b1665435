"""coordinator/clerk.py, around the real catalogue and the real history."""

from functools import partial
from typing import TYPE_CHECKING

from tests.simulation.store import Client
from tests.simulation.world import DEADLINE, Activity, Thread
from unbroken.coordinator.effects import FindSave, Seal, Tidy
from unbroken.errors import UnbrokenError
from unbroken.events import Event, Stepped
from unbroken.saves import catalogue, tries
from unbroken.saves.contract import Store, StoreError
from unbroken.saves.logs import history_log
from unbroken.saves.manifest import Manifest, claim_path
from unbroken.wire.messages import Turn
from unbroken.wire.settings import KEPT

if TYPE_CHECKING:
    from tests.simulation.coordinator import Leader

_FLUSH_SECONDS = 1.0
_RETRY_SECONDS = 0.5


class Clerk:
    def __init__(self, leader: "Leader") -> None:
        self.closing = False
        self.floor = 0
        """The last step that anyone had reported as saved when the latest answered search began."""
        self._leader, self._machine, self._storage = leader, leader.machine, leader.run.storage
        self._log = history_log(Client(self._storage, leader), leader.machine.charter.generation)
        self._events: list[Event] = []
        self._chores: list[FindSave | Seal] = []
        self._logged = 0
        self._urgent = self._untidy = False
        self._current = Turn(0, 0)
        self._thread = Thread(leader, self._run())
        self._sweeper = Thread(leader, self._sweep())

    def record(self, event: Event) -> None:
        self._events.append(event)
        if not isinstance(event, Stepped):
            self._hurry()
        elif len(self._events) == 1:
            self._leader.world.after(_FLUSH_SECONDS, self._leader, self._hurry)

    def take_on(self, chore: FindSave | Seal) -> None:
        self._chores.append(chore)
        self._hurry()

    def tidy(self, chore: Tidy) -> None:
        self._current, self._untidy = chore.turn, True
        self._sweeper.wake()

    def close(self) -> None:
        self.closing = True
        self._hurry()
        self._leader.world.after(DEADLINE, self._leader, self._exit)

    def _exit(self) -> None:
        self._leader.tenure.give_up()
        self._leader.kill()

    def _hurry(self) -> None:
        self._urgent = True
        self._thread.wake()

    def _run(self) -> Activity[None]:
        while True:
            while not self._urgent:
                yield None
            closing, self._urgent = self.closing, False
            try:
                yield from self._work(list(self._chores))
                if closing:
                    return self._exit()
            except StoreError as error:
                self._leader.post(self._machine.store_failed, error)
                self._urgent = True
                yield _RETRY_SECONDS
            except UnbrokenError as error:
                self._chores.clear()
                self._leader.post(self._machine.fail, error)

    def _work(self, chores: list[FindSave | Seal]) -> Activity[None]:
        leader, machine, storage = self._leader, self._machine, self._storage
        for chore in (chore for chore in chores if isinstance(chore, FindSave)):
            floor = leader.run.checks.saved
            save = yield from storage.run(leader, self._find)
            self.floor = floor
            self._chores.remove(chore)
            leader.post(machine.found, save)
        events, self._events = self._events, []
        for event in events:
            self._log.append(event)
            self._logged = max(self._logged, event.step if isinstance(event, Stepped) else 0)
        yield storage.delay()
        yield from storage.hang(leader, partial(leader.post, machine.store_silent))
        self._log.flush()
        leader.post(machine.recorded, self._logged)
        for seal in (chore for chore in chores if isinstance(chore, Seal)):
            if storage.holds_a_seal:
                return self._vanish_in(seal)
            newest = yield from storage.run(leader, partial(tries.seal, manifest=seal.manifest, turn=seal.turn))
            self._untidy = True
            self._sweeper.wake()
            self._chores.remove(seal)
            leader.world.paths["seal overtaken by a rival's save"] += newest > seal.manifest.step
            leader.world.paths["seal forestalled by a successor's claim"] += newest == 0
            leader.post(machine.sealed, seal.manifest, newest)

    def _vanish_in(self, seal: Seal) -> None:
        """Nobody hears of this coordinator again, yet its seal goes on much later, before or after its claim."""
        storage, manifest = self._storage, seal.manifest
        if storage.world.chance(0.5):
            storage.world.note(self._leader.name, "lost between claim and manifest")
            storage.files.create(claim_path(manifest.step, seal.turn), manifest.encode())
        storage.holds_a_seal = False
        storage.delayed.append(partial(tries.seal, storage.files, manifest, seal.turn))
        self._leader.kill()

    def _find(self, store: Store) -> Manifest | UnbrokenError | None:
        try:
            save = catalogue.newest_save(store)
            for shard in save.shards if save and save.step >= self._machine.charter.facts.steps else ():
                catalogue.read_shard(store, shard)
        except StoreError:
            raise
        except UnbrokenError as error:
            return error
        return save

    def _sweep(self) -> Activity[None]:
        refused = self._leader.run.checks.room.refused
        while True:
            while not self._untidy:
                yield None
            self._untidy, turn, failure = False, self._current, None
            try:
                yield from self._storage.run(self._leader, partial(tries.tidy, keep=KEPT, current=turn))
                refused.discard(turn)
            except UnbrokenError as error:
                failure = error
                refused.add(turn)
            self._leader.post(self._machine.tidied, turn, failure)
