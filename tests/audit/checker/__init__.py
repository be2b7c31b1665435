"""The offline checker. It reads only a history, and imports neither Unbroken nor PyTorch."""

from ..history import History
from . import checkpoints, exactness, interface, liveness, membership  # noqa: F401 (they register their checks)
from .rules import CHECKS


def findings(history: History) -> dict[str, list[str]]:
    """By check, the distinct ways in which the history breaks a promise."""
    results = {}
    for name, check in CHECKS.items():
        try:
            results[name] = list(dict.fromkeys(check(history)))
        except (LookupError, ValueError) as error:  # A run that failed leaves rows out. The other checks still matter.
            results[name] = [f"the history lacks what this check needs: {error!r}"]
    return results


def report(history: History) -> bool:
    """Prints every check's result, and returns whether all passed."""
    results = findings(history)
    for name, found in results.items():
        print(
            f"FAIL {name} ({len(found)})" if found else f"ok   {name}", *(text[:300] for text in found[:10]), sep="\n\t"
        )
    delays = [told - fault.t for fault, _, told, _ in membership.evictions(history)]
    print(
        f"{len(history.hosts)} hosts, {history.steps} steps, {len(history.rows('fault'))} faults counted by machine, "
        f"{len(history.rows('checkpoint'))} checkpoints read back, "
        f"{len(delays)} evictions due, the slowest after {max(delays, default=0):.2f} s"
    )
    return not any(results.values())
