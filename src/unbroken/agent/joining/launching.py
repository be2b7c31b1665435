"""The stage of an agent's start in which the host joins the run's live launch, or appends a new one to the ledger.

A *launch* is one cluster's right to the run. Its random id gives the keys of all connections and the name of the
election in etcd, and it fixes the flags that hosts must share. So the hosts of two launches never meet.

launch_search   whether the last launch is alive, and whether this host fits it
proof           shows a live launch that this host has its store
beacon          shows this host that a launch with no coordinator is alive
last_entry      keeps a bare mount point or an old copy from launching; `mounts` does so with no memory of the run
last_stop       ends a host that was starting during `unbroken stop`
launch_watch    ends a host once its launch has been superseded or stopped
"""

import secrets
import socket
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from unbroken import events
from unbroken.agent.checking import finding_notes, job_checks
from unbroken.agent.following.event_feed import finished_event
from unbroken.agent.host import Host
from unbroken.agent.joining import going_back, last_failure, last_stop, resuming
from unbroken.agent.joining.addresses import Unreachable, describe_unreachable
from unbroken.agent.joining.beacon import Beacon
from unbroken.agent.joining.last_entry import LastEntry, Memory
from unbroken.agent.joining.launch_search import Glimpse, LaunchSearch, Outcome
from unbroken.agent.joining.resuming import Announcer
from unbroken.agent.joining.room_to_launch import RoomToLaunch
from unbroken.checkpoint import forgotten, ledger
from unbroken.checkpoint.attempts import keep_changes, remember_keep
from unbroken.checkpoint.ledger import FencedStore, Ledger, LedgerState
from unbroken.checkpoint.ledger.changes import Change, Keep, KeepEvery, Launch, Revise, SetMetrics, Shown
from unbroken.checkpoint.records import shown_steps
from unbroken.checkpoint.records.run import (
    agree_on_future,
    agree_on_rates,
    read_status,
    record_job_file,
    update_run_record,
)
from unbroken.checkpoint.store import NoRoom
from unbroken.comm.etcd import EtcdAway
from unbroken.comm.messages import RouteTable
from unbroken.comm.settings import Credentials
from unbroken.comm.shared_flags import shared_flags
from unbroken.errors import Refused, UnbrokenError
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.preflight.fingerprint import PreflightResult

Ending = events.Finished | events.Failed


@dataclass(frozen=True)
class Membership:
    """This host's place in a launch."""

    credentials: Credentials
    state: LedgerState
    """As the host entered."""
    ledger: Ledger
    """It raises `Superseded` once the launch has lost the run."""
    door: str
    """The address of the coordinator or the relay that took the host's proof, if one did."""
    routes: RouteTable
    may_stand: bool = True
    went_back: events.Started | None = None
    """Set if this host has obeyed --from-save."""

    @property
    def beacon(self) -> Beacon:
        return Beacon(FencedStore(self.ledger), self.credentials.launch)


class Entrance:
    def __init__(
        self,
        host: Host,
        memory: Memory,
        run: str,
        preflight: PreflightResult,
        announcer: Announcer,
        glimpse: Glimpse,
        began: float,
    ) -> None:
        """`began` is the Unix time at which the host's command began."""
        self._host, self._memory, self._run, self._preflight = host, memory, run, preflight
        self._announcer, self._glimpse, self._began = announcer, glimpse, began
        self._flags = flags = shared_flags(host.settings, preflight.profile.steps)
        self._own = Launch(secrets.token_hex(16), 0, host.settings.etcd, socket.gethostname(), flags.job, flags.steps)
        self._own = replace(self._own, metrics=preflight.texts.metrics if host.settings.workers else None)
        self._rates = preflight.rates if host.settings.workers else RateHashes()
        self._started: events.Started | None = None
        self._address_problem = host.retry(partial(describe_unreachable, host.settings))
        """Found before a proof takes a port, since --ports may have only one."""
        self._reserved = LastEntry(run)
        self._search: LaunchSearch | None = None
        self._went_back: events.Started | None = None
        self._room: RoomToLaunch | None = None
        """Set once this host is about to launch. No coordinator would then make room in a full store."""

    def enter(self) -> Membership | Ending:
        """Waits for as long as a live launch cannot be reached. Returns the run's last event if it ends meanwhile."""
        with closing(self):
            try:
                while (entered := self._host.retry_with_one_reading(self._try_or_make_room)) is None:
                    pass
            except UnbrokenError:
                if self._went_back:
                    going_back.take_back(self._host.store, self._went_back, self._own.id)
                raise
        return entered

    def close(self) -> None:
        if self._search:
            self._search.close()
        self._search = None

    def _try_or_make_room(self) -> Membership | Ending | None:
        try:
            return self._try()
        except NoRoom:
            if self._room and self._host.settings.from_save is None:  # Going back makes its own room.
                self._host.store.end_reading()
                self._room.make()
            raise

    def _try(self) -> Membership | Ending | None:
        self._started = self._started or self._announcer.event()
        host, state = self._host, ledger.read(self._host.store)
        self._obey_a_stop(state)
        if state.launch and state.launch.id == self._own.id:
            return self._as_founder(state)
        if host.is_local:  # The lock on --dir, and its status, have shown that nothing else trains there.
            return self._change_the_run(Outcome.LAUNCH, state)
        try:
            outcome = self._search_for(state.launch).look()
        except EtcdAway:
            host.store.read_anew()
            if finished := self._finished():  # The etcd of a `run` ends with it.
                return finished
            raise
        if outcome is Outcome.CUT_OFF and host.settings.from_save is None:
            host.store.read_anew()
            self._announcer.announce()  # The wait may be long, and ends with no help from this host.
        if outcome in (Outcome.WAIT, Outcome.CUT_OFF):
            return None
        if outcome is Outcome.JOIN and state.launch and state.stop_of(state.launch.id):
            return None  # Its last hosts are about to exit, and this host then resumes the run.
        finding_notes.deliver(host.store, host.etcd, host.token, host.settings.directory)
        host.store.read_anew()
        if outcome is Outcome.LAUNCH or host.settings.from_save is not None:
            host.store.end_reading()  # This host is about to race with others for the ledger.
        if ending := self._ending_since_the_command_began():
            return ending
        if outcome is Outcome.LAUNCH:
            self._prepare_to_launch()
        return self._change_the_run(outcome, state)

    def _obey_a_stop(self, state: LedgerState) -> None:
        if not self._host.is_local:  # `unbroken run` joins no launch, so it can only be a resume.
            first_look = self._glimpse.state
            last_stop.obey(state, self._began, first_look, time.monotonic() - self._glimpse.at if first_look else 0.0)

    def _search_for(self, launch: Launch | None) -> LaunchSearch:
        if self._search is None or self._search.launch != launch:
            self.close()
            self._search = LaunchSearch(self._host, self._run, launch, self._flags, self._memory, self._glimpse)
        return self._search

    def _finished(self) -> events.Finished | None:
        is_due = self._host.settings.from_save is not None
        return None if is_due else finished_event(self._host.store, self._flags.steps)

    def _ending_since_the_command_began(self) -> Ending | None:
        """Such a host belongs to the launch that has ended. A later one is a restart, and makes a launch."""
        if self._host.settings.from_save is not None:
            return None
        status = read_status(self._host.store)
        finished = self._finished() if status and status.time > self._began else None
        return finished or last_failure.shared_failure(self._host.store, self._began)

    def _prepare_to_launch(self) -> None:
        host = self._host
        if self._address_problem and (problem := describe_unreachable(host.settings)):
            raise Unreachable(problem)
        if self._memory.of_run(self._run) is None:
            finding_notes.deliver_those_of_another_token(host, self._run)
        self._reserved = self._memory.reserve(host.store, self._run)

    def _change_the_run(self, outcome: Outcome, state: LedgerState) -> Membership | None:
        """Only a host that has passed every check gets here. Going back ends the launch, so it then looks again."""
        host = self._host
        resuming.check_from_save(host)  # Again, since a finding or a bar may have come while this host waited.
        if outcome is Outcome.JOIN:
            self._room = None
            self._agree_on_metrics(state.launch)
            agree_on_future(host.store, state, self._preflight.texts.future)
            shown_steps.require_rates_of(state.launch.shown if state.launch else Shown(), self._rates)
            agree_on_rates(host.store, self._rates, is_first=False)
            update_run_record(host.store, self._preflight)
        else:
            forgotten.refuse_if_behind(host.store, host.settings.directory)  # Again, since this host may have waited.
            self._room = self._room or RoomToLaunch(host.store, self._unspent_keep_flags(outcome, state)[0])
        if host.settings.from_save is not None:
            assert self._started
            self._went_back = resuming.go_back_if_due(host, self._started, self._room)  # This may still refuse.
            return None
        if outcome is Outcome.LAUNCH:
            if forgotten.commit_the_rest(host.store, state):
                self._started = None
                return None
            order = self._preflight.job.order
            course = resuming.new_course(host.store, state, self._rates, order)
            shown = shown_steps.require_same_past(host.store, state, host.settings.directory, self._rates, order)
            self._own = replace(self._own, course=course, shown=shown)
            revised = self._revisions(state)
            update_run_record(host.store, self._preflight, is_first=True)
        keep = self._unspent_keep_flags(outcome, state)
        if outcome is Outcome.JOIN:
            remember_keep(host.store, *keep)
            return self._as_guest(state)
        record_job_file(host.store, self._preflight)
        launch = replace(self._own, time=time.time())

        def also(now: LedgerState) -> list[Change]:
            self._obey_a_stop(now)
            return [*revised, *keep_changes(*keep, now)]

        Ledger(host.store).begin(launch, state.launch, also)
        return None

    def _revisions(self, state: LedgerState) -> list[Revise]:
        revise = resuming.revision(self._host.store, state, self._preflight)
        if revise and "weights" in revise.parts:  # Others may have trained on while this host waited.
            job_checks.match_data(self._host, self._preflight)
        return [revise] if revise else []

    def _agree_on_metrics(self, launch: Launch | None) -> None:
        if (own := self._own.metrics) is None:
            return
        if (unset := launch) and unset.metrics is None:
            launch = (
                Ledger(self._host.store).update(lambda now: [SetMetrics(own)] if now.launch == unset else []).launch
            )
        if launch and launch.metrics not in (own, None):
            raise Refused(
                "The loss has other metrics than on the hosts that are training. Undo the change, or stop all hosts "
                "and then resume with it."
            )

    def _unspent_keep_flags(self, outcome: Outcome, state: LedgerState) -> tuple[int | None, int | None]:
        """A scheduler restarts a host with its old line, which must not undo what a later host was given."""
        host, saves, every = self._host, self._host.settings.keep_saves, self._host.settings.keep_every
        spent = set(state.spent_flags) - {state.keep, KeepEvery(state.keep_every)}
        if spent and (outcome is Outcome.JOIN or ((status := read_status(host.store)) and status.live)):
            why = "is ignored, since a later host has replaced it. To return to it, stop the run and resume with it."
            if saves is not None and Keep(saves) in spent:
                host.held_warnings.append(f"--keep-saves {saves} {why}")
                host.settings = replace(host.settings, keep_saves=None)
            if every is not None and KeepEvery(every) in spent:
                host.held_warnings.append(f"--keep-every {every} {why}")
                host.settings = replace(host.settings, keep_every=None)
        return host.settings.keep_saves, host.settings.keep_every

    def _as_founder(self, state: LedgerState) -> Membership:
        Ledger(self._host.store).append()  # The answer to the launch may have been lost before it was durable.
        agree_on_rates(self._host.store, self._rates, is_first=True)
        shown_steps.forget_earlier_notes(self._run, self._host.settings.directory, self._own.id)
        if not self._host.is_local:
            own, reserved = LastEntry.of(self._run, state), self._reserved
            self._memory.record_launch(replace(own, provisional=reserved.provisional, displaced=reserved.displaced))
        return self._membership(state, "", RouteTable())

    def _as_guest(self, state: LedgerState) -> Membership:
        """Others may reach a host that cannot reach itself, as through NAT. So it may join, but never coordinates."""
        assert self._search
        if problem := self._address_problem:
            self._host.held_warnings.append(f"{problem} It will leave the elections to other hosts.")
        with suppress(EtcdAway):
            self._memory.record_second_host(LastEntry.of(self._run, state))
        return self._membership(state, self._search.door, self._search.routes, may_stand=not problem)

    def _membership(self, state: LedgerState, door: str, routes: RouteTable, may_stand: bool = True) -> Membership:
        assert state.launch
        credentials = Credentials(self._run, self._host.token, state.launch.id)
        fenced = Ledger(self._host.store, state.launch.id, known=state.head)
        return Membership(credentials, state, fenced, door, routes, may_stand, self._went_back)
