"""What the coordinator does about the orders in the store (checkpoint/records/orders.py).

`save` makes a checkpoint due, as --save-every does. `stop` and `drain` have hosts send themselves SIGTERM, and
stopping.py does the rest. Each review acts on all standing orders again, so a lost message costs only time.
"""

from collections.abc import Collection, Mapping

from unbroken.checkpoint.records.orders import Order
from unbroken.checkpoint.records.run import Answer
from unbroken.comm.messages import Work
from unbroken.coordinator.coordinator import Coordinator

_GATHERING = 2
"""Deadlines after which every host that is alive has found a new coordinator."""


class Orders:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self.answers: dict[str, Answer] = {}
        """For the status, by the orders' names."""
        self._is_told_to_stop = False

    @property
    def have_ended_the_run(self) -> bool:
        """Whether a stop stands and every step is saved. A host that is only frozen obeys that stop when it wakes."""
        log = self._coordinator.log
        return self._is_told_to_stop and log.progress == log.saved

    def review(self, standing: Mapping[str, Order | None], hosts: Collection[str]) -> set[str]:
        """Call this every second or so. Returns those of the connected `hosts` that must leave."""
        if not self._has_gathered():
            return set()
        self.answers = {name: self._answer(name, order) for name, order in standing.items()}
        orders = {name: order for name, order in standing.items() if order}
        to_save = [self.answers[name].step or 0 for name, order in orders.items() if order.kind == "save"]
        self._coordinator.checkpointing.order(any(max(step, 1) > self._coordinator.log.saved for step in to_save))
        self._is_told_to_stop = any(order.kind == "stop" for order in orders.values())
        if self._is_told_to_stop:
            return set(hosts)
        return {host for order in orders.values() for host in order.hosts}.intersection(hosts)

    def _has_gathered(self) -> bool:
        """A new coordinator must not stop the first hosts that have found it, and take that for the end of the run."""
        coordinator = self._coordinator
        is_overdue = coordinator.membership.now > _GATHERING * coordinator.config.deadline
        return bool(coordinator.commit.laid_out or coordinator.commit.paused or is_overdue)

    def _answer(self, name: str, order: Order | None) -> Answer:
        if order is None:
            return Answer(is_refused=True)
        earlier, held = self.answers.get(name), self._held_step()
        if earlier is None:
            return Answer(step=held)
        if order.kind != "save" or held is None:
            return earlier
        # If the run has lost its state since, it saves what it has now, and does not first compute those steps again.
        return Answer(step=held if earlier.step is None else min(earlier.step, held))

    def _held_step(self) -> int | None:
        """The step that a checkpoint could have now: 0 if there is none, and None while a recovery has yet to tell."""
        commit = self._coordinator.commit
        if isinstance(self._coordinator.command, Work):
            return commit.state.step
        return commit.held_in_pause if commit.paused else None
