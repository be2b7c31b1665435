"""Finds the checkpoint that --init-from names. Nothing here writes to the parent's store."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.ledger.changes import Doubt
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.records.run import RunRecord, open_registered, read_run
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.settings import InitFrom
from unbroken.errors import Damaged, Refused


class Pruned(Refused):
    """The parent is live, and has deleted the checkpoint meanwhile."""


@dataclass(frozen=True)
class Parent:
    flag: InitFrom
    store: Store
    run: RunRecord
    manifest: Manifest

    @property
    def step(self) -> int:
        return self.manifest.step


def refusal(flag: InitFrom, problem: str) -> Refused:
    return Refused(f"--init-from {flag}: {problem}")


def find_parent(flag: InitFrom, deadline: float) -> Parent:
    """Raises only `Refused`. A damaged or doubted newest checkpoint is never passed over for an older one."""
    try:
        if (run := read_run(for_host(open_store(flag.directory), deadline))) is None:
            raise refusal(flag, "there is no run there. Give the --dir of a `run`, `join` or `reference`.")
        store = for_host(open_registered(flag.directory, run.id), deadline)
        step = _choose_step(flag, store)
        refuse_if_in_doubt(flag, store, step)
        with reading(flag, store, step):
            return Parent(flag, store, run, catalog.read_manifest(store, step))
    except (StoreError, Damaged) as error:
        raise refusal(flag, str(error)) from None


def _choose_step(flag: InitFrom, store: Store) -> int:
    if not (newest := catalog.newest_step(store)):
        raise refusal(flag, "that run has no checkpoint yet.")
    if flag.step is not None and flag.step != newest and flag.step not in (steps := catalog.saved_steps(store)):
        raise refusal(flag, f"there is no such checkpoint. That run has those of the steps {steps}.")
    return newest if flag.step is None else flag.step


def doubt_about(store: Store, step: int) -> Doubt | None:
    """The earliest finding that the state after `step` depends on. A fork would hide even one that was accepted."""
    state = ledger.read(store)
    doubts = [doubt for doubt in (state.doubt, *state.accepted) if doubt and doubt.first <= step]
    return min(doubts, key=lambda doubt: doubt.first, default=None)


def refuse_if_in_doubt(flag: InitFrom, store: Store, step: int) -> None:
    if doubt := doubt_about(store, step):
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
