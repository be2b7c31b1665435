"""The steps by which a host begins or resumes a fork. Each can be repeated, by any number of hosts at once.

1. The host copies the parent's checkpoint into --dir. These files do not count yet.
2. It creates run.json, with the `Origin`. That one write decides which checkpoint the fork begins with.
3. It commits the copy. Any host of the fork does so if nobody has, and needs neither the flag nor the parent for it.
"""

from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from unbroken.agent.init_from import parts, recipe
from unbroken.agent.init_from.dcp import folder as dcp
from unbroken.agent.init_from.parent import find_parent, refusal
from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records.model_record import read_definitions
from unbroken.checkpoint.records.own_jobs import note_own_job
from unbroken.checkpoint.records.run import RunRecord, read_run, stored_run
from unbroken.checkpoint.records.verdicts import read_verdicts
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.comm.settings import InitFrom
from unbroken.errors import Damaged, Refused
from unbroken.preflight.fingerprint import PreflightResult

_LOOKUP_SECONDS = 5.0
"""The deadline for a parent's store, where it is only asked for its records."""


def expected_step(flag: InitFrom | None, store: Store, directory: str, stack: ExitStack, refuses: bool) -> int:
    """The step that a new fork will begin with, or 0. Call it before the preflight, and before --dir is made.

    A host of a cluster must not yet refuse a missing parent, since --dir may hold the fork and be mounted late.
    """
    if flag is None:
        return 0
    if _is_within(directory, flag.directory):
        raise refusal(flag, "a fork needs a --dir of its own, outside its parent's.")
    if "://" not in directory and not Path(directory).exists():
        absent = [folder for folder in (Path(directory), *Path(directory).parents) if not folder.exists()]
        stack.callback(_remove_if_empty, absent)
    elif read_run(store):
        return 0
    try:
        return _first_step(flag)
    except Refused:
        if refuses:
            raise
    return 0


def _first_step(flag: InitFrom) -> int:
    if dcp.is_dcp(flag):
        return 0 if flag.weights_only else dcp.step_of(flag)
    return find_parent(flag, _LOOKUP_SECONDS).fork_s_first_step


def _parent_s_id(flag: InitFrom) -> str | None:
    if dcp.is_dcp(flag):
        return dcp.id_of(dcp.read_metadata(flag))
    with suppress(StoreError, Damaged):
        return stored_run(for_host(open_store(flag.directory), _LOOKUP_SECONDS))
    return None


def refuse_to_go_back(flag: InitFrom, from_save: int | None) -> None:
    """For a fork that has yet to begin. It will have only its first checkpoint."""
    if from_save is not None and from_save != _first_step(flag):
        named = f"--init-from {flag.directory}@{from_save}"
        raise refusal(flag, f"--from-save is for a run's own checkpoints. To fork that step, use `{named}` instead.")


def parent_s_verdicts(flag: InitFrom | None) -> list[bytes]:
    """They serve a fork that has its parent's job."""
    return read_verdicts(for_host(open_store(flag.directory), _LOOKUP_SECONDS)) if flag else []


def _is_within(directory: str, parent: str) -> bool:
    inner, outer = (path.rstrip("/") if "://" in path else str(Path(path).resolve()) for path in (directory, parent))
    return f"{inner}/".startswith(f"{outer}/")


def _remove_if_empty(folders: list[Path]) -> None:
    """So that a fork which is refused leaves nothing behind. `folders` has --dir, and then those above it."""
    with suppress(OSError):
        if len(entries := list(folders[0].iterdir())) == 1:  # The check of the store leaves its folder of drafts.
            entries[0].rmdir()
        for folder in folders:
            folder.rmdir()


def open_or_begin(
    flag: InitFrom | None,
    store: Store,
    directory: str,
    preflight: PreflightResult,
    copy_checkpoint: Callable[[InitFrom], Origin | None],
    register_run: Callable[[Origin | None], RunRecord],
) -> RunRecord:
    """Returns the run in --dir, fork or not, once this host's job has been found to match it."""
    origin = None
    if flag and not read_run(store):
        try:
            origin = copy_checkpoint(flag)
        except Refused:
            if not read_run(store):  # Otherwise another host was quicker, and the parent is no longer needed.
                raise
    found = read_run(store) if flag else None
    if flag and found:
        _refuse_another_origin(flag, found)
    try:
        run = register_run(origin)
    except Refused as error:
        raise Refused(f"{error}{_advice_to_fork(flag, store, directory, preflight)}") from None
    if preflight.file:
        note_own_job(preflight.file)
    if flag and not found:
        _refuse_another_origin(flag, run)  # Another host may have been first, with another flag.
    if run.origin and run.first_step and not catalog.newest_step(store):
        attempts.commit_first(store, parts.assemble(store, run, run.origin.parts, preflight.profile.aliases))
    return run


def _refuse_another_origin(flag: InitFrom, run: RunRecord) -> None:
    """The parent may be gone, or at another path on this host. Only a different run at the flag's path is refused."""
    remedy = "Use a new --dir for a new fork, or drop the flag to resume the run."
    if (origin := run.origin) is None:
        raise refusal(flag, f"--dir already holds a run that is not a fork. {remedy}")
    is_its_parent = dcp.is_origin(flag, origin) or _parent_s_id(flag) in (None, origin.run)
    if flag.step not in (None, origin.step) or not is_its_parent:
        raise refusal(flag, f"--dir already holds a fork of {origin}. {remedy}")
    if (flag.skip_examples, flag.weights_only) != (origin.skipped, origin.weights_only):
        began = f"--skip-examples {origin.skipped}, and {'with' if origin.weights_only else 'without'} --weights-only"
        raise refusal(flag, f"--dir already holds a fork that began with {began}. {remedy}")
    if flag.choices not in ("", origin.choices):
        began = f"with {origin.choices}" if origin.choices else f"without {flag.choices}"
        raise refusal(flag, f"--dir already holds a fork that began {began}. {remedy}")


def _advice_to_fork(flag: InitFrom | None, store: Store, directory: str, preflight: PreflightResult) -> str:
    """For a resume that is refused. Empty unless a fork would accept the job."""
    run = read_run(store)
    if run is None or not catalog.saved_steps(store) or any(recipe.other_model(run.job, preflight.job)):
        return ""
    flags = f"--init-from {directory}"
    with suppress(Damaged):
        flags += " --changed-layers" * any(recipe.changed_modules(read_definitions(store), preflight.definitions))
    spent = ["--skip-examples"] if flag and flag.skip_examples else []
    spent += ["--sources"] if flag and flag.sources else []
    if any(recipe.other_state(run.job, preflight.job)):
        flags += " --weights-only"
        return f"\nTo begin a new run with its newest weights, give a new --dir and `{flags}`{_without(spent)}."
    spent += ["--weights-only"] if flag and flag.weights_only else []
    older = "The run began with an older arithmetic, which may be the cause. " * (run.job.revision == 1)
    return (
        f"\n{older}To carry on from its newest checkpoint with this job, fork it: run this command with a new --dir "
        f"and `{flags}`{_without(spent)}. For an older checkpoint, add @STEP to that path, in place of --from-save."
    )


def _without(spent: list[str]) -> str:
    """These flags of the run's own fork may stay on its line, but would act again in a new fork."""
    return f", and without {' and '.join(spent)}" if spent else ""
