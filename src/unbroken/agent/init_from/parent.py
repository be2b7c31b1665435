"""Finds the checkpoint that --init-from names. Nothing here writes to the parent's store."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from unbroken.checkpoint import catalog, forgotten, ledger
from unbroken.checkpoint.ledger.changes import Doubt
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records import unmarked
from unbroken.checkpoint.records.logs import read_steps
from unbroken.checkpoint.records.model_record import read_definitions
from unbroken.checkpoint.records.run import RunRecord, open_registered, read_bits, read_run
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.settings import InitFrom
from unbroken.errors import Damaged, Refused
from unbroken.preflight.fingerprint import Definition

_WHAT_TO_GIVE = (
    "Give the --dir of a `run`, `join` or `reference`, or a folder on this machine with the file .metadata of "
    "torch.distributed.checkpoint."
)


class Pruned(Refused):
    """The parent is live, and has deleted the checkpoint meanwhile."""


@dataclass(frozen=True)
class Parent:
    flag: InitFrom
    store: Store
    run: RunRecord
    manifest: Manifest
    definitions: tuple[Definition, ...]
    layers: dict[str, str]
    examples: dict[int, str]
    """Both as in `BitsIdentity`."""

    @property
    def step(self) -> int:
        return self.manifest.step

    @property
    def fork_s_first_step(self) -> int:
        return 0 if self.flag.weights_only else self.step


def refusal(flag: InitFrom, problem: str) -> Refused:
    return Refused(f"--init-from {flag}: {problem}")


def refuse_if_beyond_the_end(flag: InitFrom, step: int, steps: int) -> None:
    if steps < step:
        raise refusal(
            flag,
            f"the checkpoint is of step {step}, beyond the job's {steps} steps. A fork keeps its parent's step number, "
            "so `steps` must include the parent's.",
        )


def find_parent(flag: InitFrom, deadline: float) -> Parent:
    """Raises only `Refused`. A damaged or doubted newest checkpoint is never passed over for an older one."""
    try:
        if (run := read_run(for_host(open_store(flag.directory), deadline))) is None:
            raise refusal(flag, f"there is no run there. {_WHAT_TO_GIVE}")
        registered = for_host(open_registered(flag.directory, run.id), deadline)
        store = forgotten.for_reading(registered, flag.step, f"--init-from {flag.directory}@")
        step = _choose_step(flag, store)
        with reading(flag, store, step):
            hashes = (bits.layers, bits.examples) if (bits := read_bits(store)) else ({}, {})
            parent = Parent(flag, store, run, catalog.read_manifest(store, step), read_definitions(store), *hashes)
        refuse_if_in_doubt(parent)
        for objection in objections(run.origin, deadline) if run.origin else ():
            raise refusal(flag, f"that run is itself a fork, and {objection}.")
        return parent
    except (StoreError, Damaged) as error:
        raise refusal(flag, str(error)) from None


def _choose_step(flag: InitFrom, store: Store) -> int:
    if not (newest := catalog.newest_step(store)):
        raise refusal(flag, "that run has no checkpoint yet.")
    if flag.step is not None and flag.step != newest and flag.step not in (steps := catalog.saved_steps(store)):
        raise refusal(flag, f"there is no such checkpoint. That run has those of the steps {steps}.")
    return newest if flag.step is None else flag.step


def _doubt_about(store: Store, step: int) -> Doubt | None:
    """The earliest finding that the state after `step` depends on. A fork would hide even one that was accepted."""
    state = ledger.read(store)
    doubts = [doubt for doubt in (state.doubt, *state.accepted) if doubt and doubt.first <= step]
    return min(doubts, key=lambda doubt: doubt.first, default=None)


def objections(origin: Origin, deadline: float | None = None) -> Iterator[str]:
    """A live ancestor may find out after the fork that its checkpoint was wrong. One that is gone is skipped."""
    for ancestor in origin.lineage():
        with suppress(StoreError, Damaged, Refused):
            store, step = open_registered(ancestor.directory, ancestor.run), ancestor.step
            store = store if deadline is None else for_host(store, deadline)
            if _doubt_about(store, step):
                yield f"a failed spot check has since put the checkpoint {ancestor} in doubt"
            elif ledger.read(store).is_retracted(ancestor.timeline, step) or any(
                event.hash != ancestor.hash for event in read_steps(store, range(step, step + 1))
            ):
                yield f"the parent has since retracted the checkpoint {ancestor}"


def refuse_if_in_doubt(parent: Parent) -> None:
    """Call it again after the copy, since the parent may be live."""
    flag, store = parent.flag, parent.store
    try:
        unmarked.refuse_if_noted(unmarked.on_this_host(parent.run.id, flag.directory), store)
        unmarked.refuse_if_noted(unmarked.NotesOfOtherPaths(parent.run.id, flag.directory, store), store)
    except Refused as error:
        raise refusal(flag, str(error)) from None
    if ledger.read(store).is_retracted(parent.manifest.timeline, parent.step):
        raise refusal(flag, f"that run has retracted step {parent.step}. It now has {catalog.saved_steps(store)}.")
    if doubt := _doubt_about(store, parent.step):
        sound = [saved for saved in catalog.saved_steps(store) if saved < doubt.first]
        advice = f"Use --init-from {flag.directory}@{sound[-1]}." if sound else "It has no checkpoint from before them."
        raise refusal(flag, f"that run's steps {doubt.first} to {doubt.last} are in doubt. {advice}")


@contextmanager
def reading(flag: InitFrom, store: Store, step: int) -> Iterator[None]:
    """Wraps reads of the parent's checkpoint of `step`, to report damage as bad input."""
    try:
        yield
    except Damaged as error:
        steps = catalog.saved_steps(store)
        if step not in steps and max(steps, default=0) > step:
            raise Pruned(
                f"--init-from {flag}: that run deleted its checkpoint of step {step} while it was read. Give the step "
                "of a checkpoint that it keeps for longer, or stop it first."
            ) from None
        what = str(error).partition(" Put the file back")[0]  # The rest advises a resume of the parent.
        others = [other for other in steps if other != step]
        alternative = f", or fork from one of the steps {others}" if others else ""
        raise refusal(flag, f"{what} Put the file back{alternative}.") from None
