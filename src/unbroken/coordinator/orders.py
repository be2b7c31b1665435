"""What the coordinator does about the orders in the store (checkpoint/records/orders.py).

`save` makes a checkpoint due, as --save-every does. `stop` and `drain` have hosts send themselves SIGTERM, and
stopping.py does the rest. Each review acts on all standing orders again, so a lost message costs only time.

The coordinator only states facts in its answers. Whether an order has succeeded is decided in observe/debts.py.
"""

import math
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from unbroken.checkpoint.records.orders import Answer, Order
from unbroken.checkpoint.records.run import Status
from unbroken.comm.messages import HostHeartbeat, Leave, Work, host_of
from unbroken.coordinator.coordinator import Coordinator
from unbroken.coordinator.liveness import SILENCES, Liveness

_GATHERING = 2
"""Deadlines after which every host that is alive has found a new coordinator."""
_OTHER_SIDE = 6
"""Deadlines for which a stop waits for the other side of a split."""


class Orders:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator, self._log = coordinator, coordinator.log
        self._standing: Mapping[str, Order | None] = {}
        self._owed: dict[str, int] = {}
        """By the orders' names. These steps never fall."""
        self._sure: set[str] = set()
        """The orders that were read at a time when this coordinator knew all steps."""
        self._has_gathered, self._stop_read_at = False, math.inf
        self._left: set[str] = set()
        """The hosts that have said that they are exiting, and have no worker left."""

    @property
    def stop_owes(self) -> int | None:
        """None unless it obeys a stop. If it is unsure, a step more, so that the other side may still save."""
        owed = (self._owes(name, order) + self._is_unsure(name, order) for name, order in self._of_kind("stop").items())
        return max(owed, default=None) if self._coordinator.stop.is_ordered else None

    @property
    def have_ended_the_run(self) -> bool:
        """Whether a stop stands and every step is saved. A host that is only frozen obeys that stop when it wakes."""
        return self.stop_owes is not None and self._log.progress == self._log.saved

    @property
    def drained(self) -> set[str]:
        """The hosts that a standing order drains."""
        return {host for order in self._of_kind("drain").values() for host in order.hosts}

    def added_to(self, status: Status) -> Status:
        answers = {name: self._answer(name, order) for name, order in self._standing.items()}
        return replace(status, answers=answers, reached=self._log.reached, stop_owes=self.stop_owes)

    def inherit(self, status: Status) -> None:
        """Takes the last status of an earlier coordinator of this launch."""
        self._log.shown = max(self._log.shown, status.reached)
        for answer in status.answers.values():
            self._left.update(answer.left)

    def hear_host(self, heartbeat: HostHeartbeat) -> None:
        self._log.shown = max(self._log.shown, heartbeat.shown)
        if not heartbeat.has_left or heartbeat.host in self._left:
            return
        for name, order in self._of_kind("drain").items():
            if heartbeat.host in order.hosts:
                self._owed[name] = self._owes(name, order)
        self._left.add(heartbeat.host)

    def review(self, standing: Mapping[str, Order | None], hosts: Collection[str], size: int) -> dict[str, Leave]:
        """Call this every second or so. Returns those of the connected `hosts` that must leave, and why.

        `size` is the number of hosts that the run is known to have had.
        """
        self._has_gathered = self._has_gathered or self._is_complete(has_all_hosts=len(hosts) >= size)
        if not self._has_gathered:
            return {}
        self._standing = standing
        self._owed = {name: self._owes(name, order) for name, order in standing.items() if order}
        self._sure = {name for name, order in standing.items() if order and not self._is_unsure(name, order)}
        self._coordinator.checkpointing.order(self._wants_a_checkpoint())
        stops = self._coordinator.stop.is_ordered = self._obeys_a_stop()
        leaving: dict[str, Leave] = dict.fromkeys(hosts if stops else (), "stop")
        return leaving | dict.fromkeys(self.drained.intersection(hosts), "drain")

    def _obeys_a_stop(self) -> bool:
        """The smaller side of a split leaves the stop to the other for a while, since it could not confirm it."""
        now = self._coordinator.membership.now
        if not self._of_kind("stop"):
            self._stop_read_at = math.inf
            return False
        self._stop_read_at = min(self._stop_read_at, now)
        has_waited = now - self._stop_read_at > _OTHER_SIDE * self._coordinator.config.deadline
        return self._coordinator.stop.is_ordered or has_waited or not self._may_be_the_smaller_side()

    def _is_complete(self, has_all_hosts: bool) -> bool:
        """A new coordinator must not stop the first hosts that have found it, and take that for the end of the run."""
        coordinator = self._coordinator
        is_overdue = coordinator.membership.now > _GATHERING * coordinator.config.deadline
        has_all_workers = has_all_hosts and coordinator.membership.live and not coordinator.membership.awaited
        return bool(coordinator.commit.laid_out or coordinator.commit.paused or has_all_workers or is_overdue)

    def _of_kind(self, kind: str) -> dict[str, Order]:
        return {name: order for name, order in self._standing.items() if order and order.kind == kind}

    def _owes(self, name: str, order: Order) -> int:
        """A save owes the steps before it. A stop or a drain also owes those that come until its hosts have left."""
        is_settled = name in self._sure and order.kind != "stop" and self._left.issuperset(order.hosts)
        return max(order.step, self._owed.get(name, 0), 0 if is_settled else self._log.reached)

    def _is_unsure(self, name: str, order: Order) -> bool:
        """Hosts that are only cut off may have shown later steps. An order owes those too, once they are known."""
        is_open = order.kind == "stop" or (order.kind == "save" and name not in self._sure)
        return is_open and self._may_be_the_smaller_side()

    def _may_be_the_smaller_side(self) -> bool:
        """Whether the run is paused, and its silent workers have all that they need to train on by themselves.

        Those that have followed this coordinator cannot have another, unless this one lacks etcd.
        """
        commit, membership = self._coordinator.commit, self._coordinator.membership
        layout, evictions = self._coordinator.balancer.layout, membership.evictions
        if not (commit.paused and layout):
            return False
        silent = {w for w, why in evictions.missing.items() if any(reason.words(why) for reason in SILENCES)}
        never_heard = silent - membership.liveness.workers(Liveness.EVICTED)
        absent = {*never_heard, *evictions.withheld, *membership.awaited} - membership.live.keys()
        hold_the_state = not any(absent.isdisjoint(group) for group in layout.replica_groups)
        return hold_the_state and len(absent) >= commit.paused.need

    def _wants_a_checkpoint(self) -> bool:
        """A run that has gone back first computes the steps again. A paused one saves whatever it holds."""
        commit, saved = self._coordinator.commit, self._log.saved
        if commit.paused:
            return any(owed > saved for owed in self._owed.values())
        return any(saved < max(self._owed[name], 1) <= commit.state.step + 1 for name in self._of_kind("save"))

    def _answer(self, name: str, order: Order | None) -> Answer:
        if order is None:
            return Answer(is_refused=True)
        left = tuple(host for host in order.hosts if host in self._left)
        held, is_unsure = self._held_without(order.hosts), self._is_unsure(name, order)
        return Answer(step=self._owes(name, order), is_unsure=is_unsure, held=held, left=left)

    def _held_without(self, hosts: Collection[str]) -> int | None:
        coordinator = self._coordinator
        if coordinator.commit.paused:
            return coordinator.commit.held_in_pause
        needed = {coordinator.config.agent, *map(host_of, coordinator.round.members)}
        is_training = isinstance(coordinator.command, Work) and needed.isdisjoint(hosts)
        return coordinator.commit.state.step if is_training else None
