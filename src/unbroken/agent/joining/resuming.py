"""The stages of an agent's start that decide from which step the run goes on, and show that in `started`."""

import time
from dataclasses import dataclass

from msgspec.structs import replace

from unbroken import events
from unbroken.agent.host import Host
from unbroken.agent.joining import going_back
from unbroken.agent.joining.room_to_launch import RoomToLaunch
from unbroken.checkpoint import catalog, ledger
from unbroken.checkpoint.ledger import LedgerState
from unbroken.checkpoint.ledger.changes import NewCourse, Revise
from unbroken.checkpoint.manifest import describe_beyond_the_end
from unbroken.checkpoint.records.fingerprints import read_rates
from unbroken.checkpoint.records.logs import coordinators, highest_term, read_recorded_results
from unbroken.checkpoint.records.run import last_step, read_run, read_status
from unbroken.checkpoint.records.texts import current_future
from unbroken.checkpoint.store import Store
from unbroken.comm.messages import first_generation, first_term, term_of, timeline_of
from unbroken.errors import Refused
from unbroken.numerics.data_order import DataOrder, first_step_of_another_size
from unbroken.numerics.future import replaced_parts
from unbroken.numerics.rate_hashes import RateHashes
from unbroken.preflight.fingerprint import PreflightResult


@dataclass(frozen=True)
class Start:
    """Where the run stands as this host begins to take part."""

    event: events.Started
    timeline: int
    term: int
    """The highest term that the store shows."""
    coordinators: list[int]
    """The first generations of the run's coordinators so far."""


def check_from_save(host: Host) -> None:
    """Takes a spent --from-save out of the settings, and refuses to resume from steps that are in doubt."""
    if host.settings.retract and host.settings.from_save is not None:
        host.settings = replace(host.settings, retracts_to=host.settings.from_save)
    if not going_back.check(host.store, _from_save(host), host.settings.machine):
        host.settings = replace(host.settings, from_save=None)


def _from_save(host: Host) -> going_back.FromSave | None:
    settings = host.settings
    if settings.from_save is None:
        return None
    return going_back.FromSave(settings.from_save, settings.timeline, settings.retract, settings.accept_doubt)


class Announcer:
    """Makes the host's `started` event, and shows it once."""

    def __init__(self, host: Host, steps: int, dashboard: str | None, from_save: int | None) -> None:
        """`from_save` is the flag as it was given, even if it is spent."""
        self._host, self._steps, self._dashboard, self._from_save = host, steps, dashboard, from_save
        self._has_announced = False

    def event(self) -> events.Started:
        """Refuses a starting step that is beyond the job's end."""
        host, settings = self._host, self._host.settings
        now = time.time()  # Before the store is read, or a checkpoint that is reported meanwhile would seem skipped.
        from_step = catalog.newest_step(host.store) if settings.from_save is None else settings.from_save
        if from_step > self._steps:
            raise Refused(describe_beyond_the_end(from_step, self._steps))
        return events.Started(now, settings.etcd, from_step, self._dashboard, self._steps)

    def announce(self, started: events.Started | None = None) -> None:
        """Also says so if the run does not start where --from-save asks."""
        if self._has_announced:
            return
        host, started, from_save = self._host, started or self.event(), self._from_save
        is_spent = from_save not in (None, started.from_step)
        warning = going_back.describe_spent(host.store, from_save or 0, host.settings.retract) if is_spent else ""
        host.feed.put(replace(started, from_save=from_save == started.from_step))
        self._has_announced = True
        if warning:
            host.feed.warn(warning)


def go_back_if_due(host: Host, started: events.Started, room: RoomToLaunch | None) -> events.Started | None:
    """Obeys --from-save, and returns the event that records it. None if it is not due, or another host was first."""
    if (flags := _from_save(host)) is None:
        return None
    went_back = going_back.go_back(host.store, started, flags, room)
    host.settings = replace(host.settings, from_save=None)
    return went_back


def take_up_the_run(host: Host, started: events.Started, timeline: int) -> Start:
    """The last stage before the workers start."""
    return Start(started, timeline, _highest_term(host.store, timeline), coordinators(host.store))


def new_course(store: Store, state: LedgerState, rates: RateHashes, order: DataOrder) -> NewCourse | None:
    """For a host that is about to make a launch, and has yet to record its `rates` and its `order`."""
    run, earlier = read_run(store), read_rates(store) or RateHashes()
    changes = rates.first_difference(earlier), first_step_of_another_size(run.job.order, order) if run else None
    if (first := min(filter(None, changes), default=0)) <= state.highest_save:
        return None
    if any(step >= first for step in read_recorded_results(store, first, lambda _: None).steps):
        return None
    return NewCourse(first_generation(_highest_term(store, state.timeline) + 1, 0), first)


def revision(store: Store, state: LedgerState, preflight: PreflightResult) -> Revise | None:
    """For a host that is about to make a launch, and has yet to record its job."""
    run, was, now = read_run(store), current_future(store, state), preflight.texts.future
    if not (run and was and now):
        return None
    parts = replaced_parts(was, now)
    # A file of settings or a variable may be what changes the rates.
    first = preflight.rates.first_difference(read_rates(store) or RateHashes()) if preflight.rates.owners else None
    if first and "lr_scheduler" not in parts:
        if now.may_replace(was, "lr_scheduler"):
            parts.insert(0, "lr_scheduler")
        elif first - 1 in state.saved_steps:
            raise Refused(
                f"lr_scheduler gives step {first} other rates than the run's checkpoint holds for it. Undo the change, "
                "or fork the run with --init-from."
            )
    if not parts and was.kinds == now.kinds:
        return None
    before = first_generation(_highest_term(store, state.timeline) + 1, 0)
    return Revise(now, tuple(parts), last_step(store, run)[0], before)


def tell_of_a_new_future(host: Host, state: LedgerState) -> None:
    """Each host does, until the run has saved a step with it."""
    for revise in state.revisions[-1:]:
        if revise.parts and state.newest_step <= revise.step and timeline_of(revise.before) == state.timeline:
            host.feed.warn(revise.warning())


def _highest_term(store: Store, timeline: int) -> int:
    status = read_status(store)  # A coordinator that had no event to record has still written this.
    term = max(highest_term(store), first_term(timeline), term_of(status.generation) if status else 0)
    if term + 1 >= first_term(ledger.read(store).timeline + 1):
        again = f"--from-save {catalog.newest_step(store)} --timeline {timeline + 1}"
        raise Refused(f"The run has had too many elections. Resume it from its newest checkpoint with {again}.")
    return term
