"""Finds out whether the run's last launch is alive, and if so whether this host may join it.

A new launch costs the last one its unsaved steps, so a host makes one only when that shows no sign of life. The signs
are an answer from its coordinator, a claim in etcd that lasts or changes, and a status or a beacon that changes in the
store. How long they must be absent depends on the ports in the last status:

| the launch's ports         | what has happened                    | the wait                            |
|----------------------------|--------------------------------------|-------------------------------------|
| (the status says it ended) | it was stopped, finished or failed   | none, but for frozen unsaved steps  |
| all refuse connections     | its processes were killed            | none beyond the preflight's seconds |
| some do not answer         | its machines are gone, or cut off    | a deadline, up to 5 s               |
| one accepts                | it is frozen, or holding an election | 10 s, or two deadlines              |
| (and it has unsaved steps) | likewise                             | twelve deadlines, if that is more   |
| (it has no status yet)     | another host has just launched       | 10 s, or two deadlines              |

On a slow store, each wait lasts at least as long as a live coordinator may need between two statuses.
"""

import math
import random
import time
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from functools import cached_property
from typing import NamedTuple

from unbroken.agent.following.routes import door
from unbroken.agent.host import Host
from unbroken.agent.joining import beacon
from unbroken.agent.joining.last_entry import Memory
from unbroken.agent.joining.proof import Prover, Verdict
from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.ledger.changes import Launch
from unbroken.checkpoint.records.run import Status, has_run, read_written_status
from unbroken.checkpoint.store import Store, StoreError
from unbroken.checkpoint.store.probe import seconds_between_statuses
from unbroken.checkpoint.store.timeouts import START_DEADLINES
from unbroken.comm.knocking import Knock, any_shakes_hands, knock, knock_on_all
from unbroken.comm.messages import RouteTable
from unbroken.comm.shared_flags import SharedFlags
from unbroken.comm.sockets import Keys, Network
from unbroken.coordinator.election import Claim, Election, has_claim, lease_seconds
from unbroken.coordinator.rendezvous import FEW_HOSTS
from unbroken.errors import Refused, UnbrokenError

_STILL_SECONDS = 3.0  # A live launch changes its status or its beacon within this time.
_GONE_SECONDS, _FROZEN_SECONDS = 5.0, 10.0
_EXPIRY_SECONDS = 1.5  # How long etcd may take to remove an entry whose lease has expired.
_SHORTEST_LOOK, _LONGEST_LOOK = 0.05, 1.0
"""Seconds. Between these a look takes a quarter of the time waited so far. In a crowd it may take longer."""
_WARN_AFTER_SECONDS = 3.0


class Outcome(Enum):
    WAIT = auto()
    CUT_OFF = auto()
    """The host fits a live launch as far as it can tell, and has to wait for a way to and from its coordinator."""
    JOIN = auto()
    LAUNCH = auto()


class Writes(NamedTuple):
    """What a live launch keeps changing in the store."""

    status_time: float = 0.0
    beacon: bytes = b""

    @classmethod
    def read(cls, store: Store, status: Status | None, launch: str) -> "Writes":
        return cls(status.time if status else 0.0, beacon.read(store, launch))


class Glimpse(NamedTuple):
    """A look at the store before the preflight, whose seconds can then count as silence."""

    writes: Writes | None = None
    at: float = math.inf
    state: LedgerState | None = None

    @classmethod
    def take(cls, store: Store) -> "Glimpse":
        with suppress(UnbrokenError):
            if has_run(store) and (status := read_written_status(store)):
                return cls(Writes.read(store, status, status.launch), time.monotonic(), ledger.read(store))
        return cls()


@dataclass(frozen=True)
class _Signs:
    """What one look has found of the launch."""

    claim: Claim | None
    status: Status | None
    writes: Writes
    is_own_cluster: bool
    """Whether the launch elects in this host's etcd, by whatever name."""

    @property
    def has_ended(self) -> bool:
        """A host that has missed a failure may still elect itself. It is not joined, since the failure stands."""
        if self.status is None or self.status.live:
            return False
        return self.claim is None or self.status.failure is not None

    @property
    def coordinator(self) -> str:
        """A live coordinator's claim can lapse, and its own hosts would not notice that."""
        if self.claim:
            return self.claim.address
        return self.status.coordinator if self.status and self.status.live else ""

    @property
    def routes(self) -> RouteTable:
        if self.claim:
            return self.claim.routes.changed(coordinator=self.coordinator)
        relays = self.status.relays if self.status else ()
        turns = len(relays) if self.status and len(self.status.addresses) > FEW_HOSTS else 1
        return RouteTable().changed(coordinator=self.coordinator, relays=relays, turns=turns or 1)


@dataclass
class _Clocks:
    """When each of these last happened, or else when the looks began. An outage of etcd or the store resets them."""

    began: float
    showed_life: float
    answered: float
    was_well_led: float
    token_fitted: float

    @classmethod
    def start(cls) -> "_Clocks":
        return cls(*[time.monotonic()] * 5)


def _since(then: float) -> float:
    return time.monotonic() - then


class LaunchSearch:
    """Follows one `launch`. None stands for a run that has had none, or has gone back since."""

    def __init__(
        self, host: Host, run: str, launch: Launch | None, flags: SharedFlags, memory: Memory, glimpse: Glimpse
    ) -> None:
        self.launch = launch
        self.door, self.routes = "", RouteTable()
        """The address at which the launch has taken this host's proof, and the routes that it had then."""
        self._asked, self._first_asked_at = "", math.inf
        self._host, self._run, self._memory, self._glimpse = host, run, memory, glimpse
        self._deadline = host.settings.deadline
        self._refusal = SharedFlags(launch.job, launch.steps).refusal_of(flags) if launch else ""
        keys = Keys(host.token, run, launch.id if launch else "")
        self._election, self._network = Election(host.etcd, run, keys), Network(keys, host.settings)
        self._prover = Prover(host.store, self._network)
        self._clocks, self._was_interrupted = _Clocks.start(), False
        self._last: _Signs | None = None
        self._verdict = Verdict.SILENCE
        """The coordinator's last answer."""
        self._is_alive = False
        """Whether the launch has ever shown life to this search."""
        self._has_written, self._challenger = False, beacon.Challenger(host.store)
        self._beacon, self._beacon_changed_at = glimpse.writes.beacon if glimpse.writes else b"", -math.inf
        self._ports: Knock | None = None
        self._warnings: set[str] = set()

    def look(self) -> Outcome:
        """Waits a little. Raises `StoreError` for what a late mount or the end of another cluster may mend."""
        if self._was_interrupted:
            self._clocks = _Clocks.start()
        self._was_interrupted = True
        signs = self._read_signs()
        verdict = self._ask(signs)
        self._was_interrupted = False
        if verdict is Verdict.NOT_SHARED and not (signs.is_own_cluster or self._is_alive):
            return Outcome.LAUNCH  # This is a copy with an etcd of its own.
        self._take_note(signs, verdict)
        if signs.has_ended and not self._has_outlived_a_stop(signs):
            return Outcome.WAIT if self._awaits_frozen_workers(signs) else Outcome.LAUNCH
        if verdict is Verdict.SILENCE and self._has_other_token():
            return Outcome.WAIT
        if self._is_dead(signs):
            return Outcome.LAUNCH
        if self._is_alive or self._has_running_workers_with_other_flags(signs):
            self._refuse_a_misfit(signs)
        # Workers that nobody can reach would get the others evicted as cut off, if they were the larger side.
        if self._verdict is Verdict.SHARED and signs.coordinator and self._prover.was_called_back(_LONGEST_LOOK):
            self.door, self.routes = self._asked, signs.routes
            return Outcome.JOIN
        if self._needs_a_leader(signs):
            return Outcome.JOIN
        self._explain_the_wait(signs)
        last_contact = self._clocks.began if self._verdict is Verdict.SHARED else self._clocks.answered
        is_cut_off = self._is_alive and signs.claim and _since(last_contact) > self._deadline
        return Outcome.CUT_OFF if is_cut_off else Outcome.WAIT

    def close(self) -> None:
        self._prover.close()
        self._network.close()

    @property
    def _patience(self) -> float:
        return max(_FROZEN_SECONDS, 2 * self._deadline)

    def _patience_with(self, signs: _Signs) -> float:
        """For a launch whose processes are still there. Its unsaved steps get as long as a late mount or etcd does."""
        return max(self._patience, START_DEADLINES * self._deadline if self._wants_unsaved_steps(signs) else 0)

    def _wants_unsaved_steps(self, signs: _Signs) -> bool:
        if not (status := signs.status) or not signs.is_own_cluster or self._host.settings.from_save is not None:
            return False
        return status.has_unsaved_steps or (status.state == "stopped" and status.step > status.saved)

    @cached_property
    def _seconds_between_statuses(self) -> float:
        return seconds_between_statuses(self._host.store)

    def _outlasts(self, silence: float, seconds: float) -> bool:
        return silence > seconds and silence > self._seconds_between_statuses

    def _read_signs(self) -> _Signs:
        store, launch = self._host.store, self.launch
        launch_id = launch.id if launch else ""
        claim, status = self._election.look().claim, read_written_status(store)
        if status and status.launch != launch_id:
            status = None
        if claim and self._is_local(claim.address) and knock(claim.address) is Knock.REFUSED:
            claim = None
        is_own_cluster = launch is not None and (claim is not None or self._host.etcd.has_member_of(launch.etcd))
        if launch and not is_own_cluster and (entry := self._memory.of_run(self._run)):
            is_own_cluster = entry.launch == launch.id
        return _Signs(claim, status, Writes.read(store, status, launch_id), is_own_cluster)

    def _is_local(self, address: str) -> bool:
        """Only then does a refused connection prove a death. A firewall refuses connections too."""
        return address.rpartition(":")[0] == self._host.settings.advertise

    def _ask(self, signs: _Signs) -> Verdict:
        """Also spaces the looks. The first is quick, so that a restart does not wait."""
        seconds = min(max(_since(self._clocks.began) / 4, _SHORTEST_LOOK), _LONGEST_LOOK)
        seconds = max(seconds, self._host.look_seconds) * random.uniform(0.75, 1)
        if self.launch and signs.coordinator:
            if address := self._door(signs):
                self._asked = address
                return self._prover.ask(address, seconds)
            self._clocks.answered = time.monotonic()  # This wait is no sign of a cut.
        time.sleep(seconds if self._last else 0)
        return Verdict.SILENCE

    def _door(self, signs: _Signs) -> str:
        if not self._host.settings.workers:  # It will have a direct route anyway.
            return signs.coordinator
        self._first_asked_at = min(self._first_asked_at, time.monotonic())
        return door(signs.routes, self._host.place, _since(self._first_asked_at) / self._deadline)

    def _take_note(self, signs: _Signs, verdict: Verdict) -> None:
        clocks, now, last = self._clocks, time.monotonic(), self._last or signs
        has_written = signs.writes != last.writes
        if verdict is not Verdict.SILENCE:
            self._verdict, clocks.answered = verdict, now
        if verdict is not Verdict.SILENCE or has_written or self._is_renewed(signs.claim, last.claim):
            self._is_alive, clocks.showed_life = True, now
        if signs.writes.beacon not in (b"", self._beacon):
            self._beacon, self._beacon_changed_at = signs.writes.beacon, now
        if signs.claim and signs.claim.rank.trains:
            clocks.was_well_led = now
        self._last, self._has_written = signs, self._has_written or has_written

    def _is_renewed(self, claim: Claim | None, last: Claim | None) -> bool:
        """Whether the claim is new, or has outlasted that of any dead coordinator. Large runs double the lease."""
        if claim is None:
            return False
        is_new = last is None or last.generation != claim.generation
        return is_new or _since(self._clocks.began) > 2 * lease_seconds(self._deadline) + _EXPIRY_SECONDS

    def _has_outlived_a_stop(self, signs: _Signs) -> bool:
        """A coordinator that leaves while etcd is away stops the run, and the other hosts then wait to elect again."""
        is_stopped = signs.status is not None and signs.status.state == "stopped"
        return is_stopped and _since(self._beacon_changed_at) < _STILL_SECONDS

    def _awaits_frozen_workers(self, signs: _Signs) -> bool:
        """A coordinator that leaves while all workers are silent stops the run too, and they may have unsaved steps."""
        status, patience = signs.status, self._patience_with(signs)
        is_early = self._wants_unsaved_steps(signs) and _since(self._clocks.began) < patience
        if not (status and is_early and knock_on_all(status.addresses) is Knock.ACCEPTED):
            return False
        self._ports = Knock.ACCEPTED
        self._explain_the_wait(signs)
        return True

    def _is_dead(self, signs: _Signs) -> bool:
        silence, status = _since(self._clocks.showed_life), signs.status
        if self.launch is None and status is None:
            return True
        if signs.claim:
            return False
        if status is None:
            return self._outlasts(silence, self._patience)
        if self._is_alive and not self._outlasts(silence, self._patience):
            return False
        addresses = [status.coordinator, *status.addresses]
        if self._ports is None or silence > _GONE_SECONDS:
            self._ports = knock_on_all(addresses)
        match self._ports:
            case Knock.REFUSED:
                unchanged = _since(self._glimpse.at) if self._glimpse.writes == signs.writes else 0
                return all(map(self._is_local, addresses)) or self._outlasts(max(silence, unchanged), _STILL_SECONDS)
            case Knock.UNANSWERED:
                return self._outlasts(silence, min(self._deadline, _GONE_SECONDS))
            case Knock.ACCEPTED:
                return self._outlasts(silence, self._patience_with(signs))

    def _has_running_workers_with_other_flags(self, signs: _Signs) -> bool:
        """Workers whose agents are frozen cannot go on, so they hold up no host that could take their place."""
        if not (signs.status and signs.is_own_cluster and self._ports is Knock.ACCEPTED and self._refusal):
            return False
        return any_shakes_hands(self._network, signs.status.addresses)

    def _needs_a_leader(self, signs: _Signs) -> bool:
        """Whether to join on the store's evidence alone, in order to stand for election.

        The launch may have no host left that reaches etcd, or its first host may be paused behind a firewall.
        """
        is_needed = self._has_written and _since(self._clocks.was_well_led) > self._patience_with(signs)
        return is_needed and self._challenger.is_answered_by(signs.writes.beacon)

    def _has_other_token(self) -> bool:
        """Raises if that lasts. It passes if another host is changing the token, or has to mend the entry."""
        name = self._memory.name_of_other_token(self._run)
        is_live = name is not None and has_claim(self._host.etcd, self._run)
        if name is None or (not is_live and self._may_change_the_token(name)):
            self._clocks.token_fitted = time.monotonic()
            return False
        if _since(self._clocks.token_fitted) < lease_seconds(self._deadline) + _EXPIRY_SECONDS:
            return True
        if is_live:
            raise Refused(
                "UNBROKEN_TOKEN is not the token of the live run: use the one that its other hosts have. "
                "If --dir is a copy of that run, give it another etcd instead."
            )
        raise Refused(
            "UNBROKEN_TOKEN is not the token of this run, which has not been stopped: use the one that its other "
            f"hosts have. If they are all gone, and you mean to change the token, add --forget-run {name}."
        )

    def _may_change_the_token(self, name: str) -> bool:
        """--forget-run takes one name, so that of a backup will do too."""
        return name == self._host.settings.forget_run or self._memory.is_told_to_forget(self._host.store)

    def _refuse_a_misfit(self, signs: _Signs) -> None:
        """For a launch that is alive."""
        directory = self._host.settings.directory
        if self._verdict is Verdict.NOT_SHARED:
            raise StoreError(
                f"This run is live in another directory than this host's {directory}: check that it is mounted. "
                "If it is a copy or a backup, give it another etcd, or stop the original first."
            )
        if self.launch is None:
            raise Refused(f"Another version of Unbroken is training in {directory}. Stop all of its hosts first.")
        if not signs.is_own_cluster:
            raise StoreError(
                f"A cluster with the etcd {self.launch.etcd} is training in {directory}: "
                "give this host that --etcd, or stop the other hosts first."
            )
        if self._refusal:
            raise Refused(self._refusal)

    def _explain_the_wait(self, signs: _Signs) -> None:
        if _since(self._clocks.began) < _WARN_AFTER_SECONDS:
            return
        if self._verdict is Verdict.CANNOT_READ:
            self._warn("The run's hosts cannot read the store, so they cannot tell that this host shares it.")
        elif self._verdict is Verdict.SHARED:
            here = self._host.settings.advertise
            self._warn(f"The coordinator cannot connect to this host at {here}. Check --advertise and the firewall.")
        elif self._is_alive and _since(self._clocks.answered) > 3 * self._deadline:
            advice = "Check the firewall and the routes."
            self._warn(f"This host cannot reach the coordinator at {signs.coordinator}. {advice}")
        elif not self._is_alive and self._ports is Knock.ACCEPTED:
            self._warn(f"The run may be frozen. Its hosts have {self._patience_with(signs):.0f} s to show life.")

    def _warn(self, message: str) -> None:
        if message not in self._warnings:
            self._warnings.add(message)
            self._host.feed.warn(f"Waiting to start. {message}")
