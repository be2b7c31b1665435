"""Random lives of a run, on the real ledger, clean-up and storage thread. A small model says what must survive."""

import math
import random
import re
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache
from typing import Any, TypeVar

import pytest

from tests.checkpoint.test_capacity import written
from tests.simulation.store import Files
from tests.simulation.test_findings import CoordinatorHarness
from tests.support.harness import PATIENCE
from unbroken import events
from unbroken.agent.joining import going_back
from unbroken.checkpoint import attempts, catalog, ledger
from unbroken.checkpoint.ledger import Ledger, entries
from unbroken.checkpoint.ledger.changes import Doubt, Launch
from unbroken.checkpoint.manifest import folder
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.store import NoRoom, StoreError
from unbroken.comm.messages import SequenceNumber, first_generation, first_term
from unbroken.comm.settings import KEPT
from unbroken.coordinator.config import CoordinatorConfig
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.storage_thread import StorageThread

T = TypeVar("T")
_USERS_FILES = "model.safetensors", "scores.json", "2024-10-notes.json", "model-00001-of-00002.safetensors"


class Flaky:
    """Fails some requests, before or after their effect."""

    def __init__(self, files: Files, chance: random.Random) -> None:
        self._files, self._chance = files, chance

    def __getattr__(self, method: str) -> Callable[..., Any]:
        def request(*arguments: Any) -> Any:
            if (luck := self._chance.random()) < 0.005:
                raise NoRoom("full") if method in ("put", "create") else StoreError("refused")
            answer = getattr(self._files, method)(*arguments)
            if luck < 0.01:
                raise StoreError("no reply")
            return answer

        return request


def retried(work: Callable[[], T]) -> T:
    while True:
        with suppress(StoreError):
            return work()


@cache
def config() -> CoordinatorConfig:
    return CoordinatorHarness().machine.config


@dataclass
class Model:
    """What the documents promise. It shares no code with the ledger."""

    permanent: dict[int, set[int]]
    """For each step that is kept for good, the timelines that have computed it."""
    newest: int = 0
    keep: int = KEPT
    every: int = 0
    own_from: int = 1
    """The current timeline has computed the steps from this one on by itself."""
    unproven: frozenset[int] = frozenset()
    """The checkpoints that follow a step in doubt, and have not counted since. Only a user returns to those."""


class Life:
    def __init__(self, seed: int) -> None:
        self.chance, self.files, self.model = random.Random(seed), Files(), Model({})
        self.store: Any = Flaky(self.files, self.chance)
        self.timeline, self.term, self.number = 0, 1, 0
        self.savers: dict[int, int] = {}
        """The timeline that last saved each step."""
        self.spent: list[going_back.FromSave] = []
        self.theirs: set[str] = set()

    def next_seq(self) -> SequenceNumber:
        self.number += 1
        return SequenceNumber(first_generation(first_term(self.timeline) + self.term, 0) + 1, self.number)

    def stored(self) -> list[int]:
        state = ledger.read(self.files)
        return [save.step for save in (*state.checkpoints, *state.set_aside)]

    def mark_permanent(self) -> None:
        for step in ledger.read(self.files).saved_steps:
            if self.model.every and step % self.model.every == 0:
                self.model.permanent.setdefault(step, set()).add(self.savers[step])

    def save(self) -> None:
        model, before, seq = self.model, self.stored(), self.next_seq()
        step = model.newest = model.newest + self.chance.choice((10, 10, 20, 50))
        manifest, self.savers[step] = written(self.files, step, seq), self.timeline
        assert retried(lambda: attempts.commit(Ledger(self.store), manifest, seq)).newest == step
        retried(lambda: attempts.clean_up(Ledger(self.store), self.next_seq()))
        if step in model.permanent:
            model.permanent[step].add(self.timeline)
        self.mark_permanent()
        ordinary = set(self.stored()) - model.permanent.keys()
        assert len(ordinary) <= model.keep and max([step, *before]) in self.stored()

    def fail_over(self) -> None:
        """The coordinator is lost in the middle of an attempt, and its successor cleans up."""
        written(self.files, self.model.newest + 10, self.next_seq())
        self.term, before = self.term + 1, set(self.stored()) - self.model.permanent.keys()
        retried(lambda: attempts.clean_up(Ledger(self.store), self.next_seq()))
        assert len(before & set(self.stored())) >= min(len(before), self.model.keep)

    def start(self, flags: going_back.FromSave | None = None, statuses: tuple[int, ...] = (0, 0, 1, 2)) -> bool:
        """A start with random retention flags, which may fail before its first layout. Returns whether it resumes."""
        chance, model = self.chance, self.model
        if flags:
            event = events.Started(self.next_seq().number, "", flags.step, None, 10**6)
            retried(lambda: going_back.go_back(self.store, event, flags))
            self.timeline += 1
        keep, every = chance.choice((None, None, 3, 8)), chance.choice((None, None, 0, 20, 30))
        Ledger(self.files).append(Launch(str(self.next_seq()), 0, ""))
        retried(lambda: attempts.remember_keep(self.store, keep, every))
        status = chance.choice(statuses)
        coordinator = Coordinator(replace(config(), generation=self.next_seq().generation))
        retracts_to = flags.step if flags and flags.retract else None
        storage = StorageThread(self.files, coordinator, lambda _: None, None, retracts_to)
        storage.record(events.Failed(0, "", status) if status else events.Finished(0, 0, ""))
        storage.close(PATIENCE)
        if not status:
            model.keep, model.every = keep or model.keep, model.every if every is None else every
        return not status

    def resume(self) -> None:
        before, every = self.stored(), self.model.every
        if not self.start() and (newest := catalog.newest_step(self.files)) > self.model.newest:
            assert newest < min(self.model.unproven.intersection(before), default=math.inf)
            self.model.newest, self.model.own_from = newest, newest + 1  # Those that were set aside count again.
        if self.model.every != every:
            self.mark_permanent()
        assert self.stored() == before

    def go_back(self) -> None:
        model, before, every = self.model, self.stored(), self.model.every
        step, retract = self.chance.choice([0, *before]), self.chance.random() < 0.3
        if not self.start(flags := going_back.FromSave(step, self.timeline + 1, retract)):
            limit = min(model.unproven & {saved for saved in before if saved > step}, default=math.inf)
            step = max([0, *(saved for saved in before if saved < limit)])
        elif retract:
            before = [saved for saved in before if saved <= step]
            model.permanent = {saved: by for saved, by in model.permanent.items() if saved <= step}
        assert self.stored() == before
        model.newest, model.own_from = step, step + 1
        if model.every != every:
            self.mark_permanent()
        if step == flags.step:
            self.save()
            self.spent.append(flags)

    def find_a_bad_machine(self) -> None:
        """A spot check doubts steps that this timeline has computed, and the user does as its message says."""
        model, every = self.model, self.model.every
        first = self.chance.randint(model.own_from, model.newest + 1)
        failure = in_doubt.standing(Ledger(self.files).append(Doubt(self.timeline, first, model.newest + 1, "", 0)))
        assert failure
        advice = re.search(r"--from-save (\d+)", failure.message)
        assert advice
        self.start(going_back.FromSave(int(advice[1]), self.timeline + 1), statuses=(0,))
        sound = {step: by - {self.timeline - 1} if step >= first else by for step, by in model.permanent.items()}
        model.permanent = {step: by for step, by in sound.items() if by}
        wrong = {step for step, by in self.savers.items() if step >= first and by == self.timeline - 1}
        assert wrong & set(self.stored()) <= model.permanent.keys(), "a checkpoint in doubt has survived"
        self.savers |= {step: min(model.permanent[step]) for step in wrong & model.permanent.keys()}
        model.newest, model.own_from = int(advice[1]), int(advice[1]) + 1
        model.unproven |= {step for step in self.stored() if step >= first}
        assert model.newest < first
        if model.every != every:
            self.mark_permanent()

    def damage_the_snapshot(self) -> None:
        before = ledger.read(self.files)
        self.files.data[entries.SNAPSHOT] = b"damaged"
        assert ledger.read(self.files) == before

    def damage_a_manifest_for_a_while(self) -> None:
        if save := ledger.read(self.files).checkpoint(self.chance.choice([self.model.newest, *self.model.permanent])):
            sound, self.files.data[save.manifest] = self.files.data[save.manifest], b"damaged"
            self.fail_over()
            self.files.data[save.manifest] = sound

    def add_a_users_file(self) -> None:
        self.theirs.add(
            path := f"{folder(self.chance.choice([10, *self.stored()]))}/{self.chance.choice(_USERS_FILES)}"
        )
        self.files.data[path] = b"mine"

    def check(self) -> None:
        state, model = ledger.read(self.files), self.model
        assert state.newest_step == model.newest
        model.unproven = frozenset(step for step in model.unproven if step > model.newest)
        assert model.permanent.keys() <= set(self.stored()), "a permanent checkpoint is gone"
        assert (state.keep.saves if state.keep else KEPT, state.keep_every) == (model.keep, model.every)
        assert all(catalog.read_checkpoint(self.files, save) for save in (*state.checkpoints, *state.set_aside))
        assert self.theirs <= self.files.data.keys(), "a user's file is gone"
        assert not any(going_back.check(self.files, flags) for flags in self.spent if flags.timeline == self.timeline)


@pytest.mark.parametrize("seed", range(24))
def test_what_the_documents_promise_survives_a_random_life(seed: int) -> None:
    life = Life(seed)
    faults = life.fail_over, life.find_a_bad_machine, life.damage_the_snapshot, life.damage_a_manifest_for_a_while
    for action in life.chance.choices(
        [*[life.save] * 6, life.resume, life.go_back, life.add_a_users_file, *faults], k=50
    ):
        print(action.__name__, life.stored(), life.model)
        action()
        life.check()
