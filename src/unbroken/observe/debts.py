"""When an order has succeeded. It *owes* the highest step that the run had reported, and only a record can pay that.

    save    the ledger has a checkpoint of that step, or of a later one
    stop    likewise, and the ledger has the stop, after which the launch can save nothing more
    drain   each host has said that it has left, and the step is saved, or the run trains on from it without them

That a host is missing, or that a run has ended, is no evidence. Nothing here does any I/O.
"""

from dataclasses import dataclass, field

from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.records.orders import Answer, Order
from unbroken.checkpoint.records.run import Status
from unbroken.errors import Refused, UnbrokenError


@dataclass
class Debt:
    """Collects what the coordinators answer to one order. Their answers may come in any order."""

    order: Order
    name: str
    step: int = 0
    is_accepted: bool = False
    is_unsure: bool = False
    left: set[str] = field(default_factory=set)
    _status: Status | None = None
    _answer: Answer | None = None
    """The one in `_status`."""

    def __post_init__(self) -> None:
        self.step = self.order.step

    def note(self, status: Status) -> None:
        self._status, self._answer = status, status.answers.get(self.name)
        if self._answer is None:
            return
        if self._answer.is_refused:
            raise Refused("UNBROKEN_TOKEN is not this run's token. If `unbroken run` made its own, unset the variable.")
        self.is_accepted, self.step = True, max(self.step, self._answer.step)
        self.is_unsure = self._answer.is_unsure
        self.left.update(self._answer.left)

    def is_saved(self, state: LedgerState) -> bool:
        """Until a coordinator has answered, the step may be too low: the status lags, and the token is unproven."""
        return self.is_accepted and not self.is_unsure and state.newest_step >= self.step

    def is_safe(self, state: LedgerState) -> bool:
        """Whether the step would survive the loss of the order's hosts."""
        return self.is_saved(state) or self._held_while("training") >= self.step

    def have_hosts_left(self) -> bool:
        """A host still has its connection while it winds up."""
        status = self._status
        is_connected = status is not None and status.live and not set(status.hosts).isdisjoint(self.order.hosts)
        return self.left.issuperset(self.order.hosts) and not is_connected

    def is_being_computed_again(self, state: LedgerState) -> bool:
        return 0 <= self._held_while("training") < self.step and not self.is_saved(state)

    def obstacle(self, state: LedgerState) -> UnbrokenError | None:
        """Why the order cannot succeed as things stand. Only the return of a lost host could change that."""
        if self._status is None or self._answer is None:
            return None
        silent = ", ".join(sorted(set(self.order.hosts) - self.left - set(self._status.hosts)))
        if silent and self.is_safe(state):
            return Refused(f"The run has no host {silent} any more. It was lost before it could hand over.")
        if silent:
            return UnbrokenError(f"The run has lost {silent} before it could hand over. {self.describe(state)}")
        if self.is_unsure or (0 <= self._held_while("paused") < self.step and not self.is_saved(state)):
            return UnbrokenError(f"The run is paused for lack of hosts. {self.describe(state)}")
        return None

    def describe(self, state: LedgerState) -> str:
        """Names the steps that are owed and not saved."""
        saved = state.newest_step
        newest = f"Its newest checkpoint has step {saved}." if saved else "It has no checkpoint."
        if self.is_unsure:
            return f"{newest} Hosts that it cannot reach may have later steps."
        if saved >= self.step:
            return newest
        lost = f"Steps {saved + 1} to {self.step} are" if saved + 1 < self.step else f"Step {self.step} is"
        return f"{newest} {lost} not saved."

    def _held_while(self, run_state: str) -> int:
        """-1 if the run is in another state, or cannot tell."""
        if self._status is None or self._status.state != run_state or self._answer is None:
            return -1
        return -1 if self._answer.held is None else self._answer.held
