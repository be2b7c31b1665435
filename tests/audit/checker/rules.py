"""What the checks share: their registry, their limits, and every match on the wording of Unbroken's messages."""

from collections.abc import Callable, Iterator

from ..history import History

Findings = Iterator[str]
Check = Callable[[History], Findings]
CHECKS: dict[str, Check] = {}

# Limits, in seconds. The others are multiples of the run's deadline, and each check states its own.
SLACK = 0.25  # For scheduling, for an event to reach its client, and for two machines' clocks to differ.
RECOVERY = 3  # After an eviction, for a new layout and one step.
REJOIN = 45  # For a host to start, profile the job and catch up.

# Unbroken's wording. No check matches a message except through these.
SAYS_CORRUPT = "corrupt"  # In the reason for evicting a worker whose state hashes were wrong.
SAYS_HUNG_CALL = "layer"  # In the reason for evicting a worker that hangs in a layer.
SAYS_UNCONFIRMED = "left to confirm"  # In the warning that an update is undone for lack of a second hash.
SAYS_DELAYED = "are delayed"  # In the warning that the store takes no checkpoints.
SAYS_UNENCRYPTED = "encrypt"  # In the warning about --exchange torch.
SAYS_REPLAY_AGREES = "as recorded"  # In the output of `unbroken replay`.


def check(function: Check) -> Check:
    """Registers a check. It yields a sentence for each case in which the history breaks its promise."""
    CHECKS[function.__name__] = function
    return function
