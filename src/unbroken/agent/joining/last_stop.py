"""Whether a starting host must obey a stop that the ledger records. Otherwise its launch resumes the run.

`unbroken stop` acts as SIGTERM to every host, and so also on one whose command had begun, but which had yet to join.
"""

import time

from unbroken.checkpoint.ledger import LedgerState


class WasStopped(Exception):
    """`unbroken stop` has stopped the run since this host's command began."""


def obey(state: LedgerState, began: float, first_look: LedgerState | None, seconds_since: float = 0.0) -> None:
    """Raises `WasStopped` for a host whose command `began` at this Unix time, if that was before the last stop.

    The `first_look` at the ledger needs no clock, but comes some seconds after the command began. It was made
    `seconds_since` ago, and the clocks decide only about the time before it.
    """
    if (stop := state.stop) is None:
        return
    is_news = first_look is not None and first_look.stop != stop
    # A stop that seems to lie ahead shows only that two clocks differ, which must not prevent a restart.
    if is_news or began < stop.time <= time.time() - seconds_since:
        raise WasStopped
