"""Decides which checkpoints a run keeps. These functions are pure: the callers read and delete the files.

A failed spot check puts the `DOUBT_STEPS` steps before it in doubt, so the run must go back to a checkpoint from before
those: the *safe* checkpoint for that check. A host that the run has lost may report such a check at any later time.
"""

from collections.abc import Collection, Iterable, Sequence

from unbroken.comm.settings import DOUBT_STEPS

_PLACES_FOR_A_SUCCESSOR = 5
"""With fewer places and a reserve, the safe checkpoint of the open checks has no successor."""


def to_keep(steps: Sequence[int], keep: int, open_checks: Collection[int] = (), reserve: int = 0) -> list[int]:
    """Picks `keep` of the saved `steps`, which are sorted. The result is sorted too.

    `open_checks` has the steps at which spot checks were due that no host has answered yet. `reserve` is the result of
    `reserve_for`. Places that no role needs go to the newest checkpoints.
    """
    if len(steps) <= keep:
        return list(steps)
    newest = steps[-1]
    if reserve not in steps:
        reserve = 0
    checks = list(open_checks)
    if reserve and keep < _PLACES_FOR_A_SUCCESSOR:
        checks = [due for due in checks if not _is_left_to_the_reserve(steps, due, reserve)]
    safe_for_open_checks = safe_for(steps, min([newest, *checks]))
    safe_for_new_checks = safe_for(steps, newest)
    recent = _successor(steps[:-1], safe_for_new_checks) or steps[-2]

    by_importance = [
        newest,
        safe_for_open_checks,
        reserve,
        recent,
        _successor(steps, safe_for_open_checks),
        safe_for_new_checks,
        *reversed(steps),
    ]
    distinct = [step for step in dict.fromkeys(by_importance) if step]
    return sorted(distinct[:keep])


def indispensable(steps: Sequence[int], open_checks: Collection[int], reserve: int) -> set[int]:
    """The checkpoints that stay even if a stop has no room for its own: the newest, the safe ones and the reserve."""
    newest = max(steps, default=0)
    return {newest, safe_for(steps, newest), safe_for(steps, min([newest, *open_checks])), reserve}


def fewer_for_a_stop(at_first: int, now: int) -> int:
    """How many checkpoints to keep, if a stop still has no room. If deleting two has not helped, more would not."""
    return max(now - 1, at_first - 2, 1)


def reserve_for(steps: Sequence[int], given_up: Iterable[int], known: int = 0) -> int:
    """The checkpoint to keep for good, for the hosts that have been silent for so long that they are probably dead.

    `given_up` has the steps at which their checks were due, and `known` is the reserve so far. The safe checkpoint of
    the earliest check serves all later ones too.
    """
    candidates = {known, *(safe_for(steps, due) for due in given_up)}
    return min(candidates.intersection(steps), default=known)


def safe_for(steps: Sequence[int], due: int) -> int:
    """The newest checkpoint that a failed check of step `due` leaves beyond doubt. 0 is the start of the run."""
    return max((step for step in steps if step <= due - DOUBT_STEPS), default=0)


def _successor(steps: Sequence[int], safe: int) -> int:
    """The checkpoint that will be the safe one after `safe`, once it is old enough. 0 if there is none yet."""
    return min((step for step in steps if step >= safe + DOUBT_STEPS), default=0)


def _is_left_to_the_reserve(steps: Sequence[int], due: int, reserve: int) -> bool:
    """Whether the checkpoints from shortly before a check are gone already, and the reserve is safe for it.

    While hosts are lost all the time, some check is always open. If each could hold on to the checkpoint that was kept
    for the one before, that checkpoint would never be renewed, and any finding would undo all the steps since.
    """
    interval = steps[-1] - steps[-2]
    is_stale = due - safe_for(steps, due) > 2 * (DOUBT_STEPS + interval)
    return is_stale and reserve <= due - DOUBT_STEPS
