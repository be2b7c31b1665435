"""`unbroken status`: reads a run's current state. A dead run neither writes to its store nor has a coordinator."""

import math
import socket
import time
from collections.abc import Iterator
from contextlib import suppress
from datetime import timedelta
from typing import Literal

import msgspec
import psutil

from unbroken.agent.joining import beacon
from unbroken.checkpoint import forgotten, ledger
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.records.logs import last_evidence_segments, read_backwards
from unbroken.checkpoint.records.run import RunState, Status, read_status, read_written_status
from unbroken.checkpoint.store import Store
from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.secret import given_token
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.coordinator.election import has_claim, is_claimed
from unbroken.errors import UnbrokenError
from unbroken.events import Evaluated, Failed, Finished, Forked, LaidOut, Started, Stepped
from unbroken.observe.history import lineage, open_run

_WAIT_SECONDS = 4.0  # How long to wait for a change. A live coordinator rewrites its status every second.
_EVIDENCE_WAIT_SECONDS = 6.0  # How much longer to wait for other hosts' workers, which write evidence every 5 s.
_BEACON_SECONDS = 3.0  # Hosts begin to signal within two seconds of losing their coordinator.
_NO_COORDINATOR = "Its hosts have no coordinator, and wait until they can elect one. Check etcd."
_WATCHED_HOSTS = 16
_CONNECT_SECONDS = 1.0


class StatusReport(msgspec.Struct, frozen=True):
    """The output of `unbroken status --json`."""

    state: RunState | Literal["dead", "unknown"]
    live: bool
    detail: str
    step: int
    steps: int
    loss: float | None
    saved: int  # Step of the newest checkpoint.
    layout: LaidOut | None  # The last layout, if the run is not live.
    slow: dict[str, float]  # By worker: its speed as a share of the usual speed.
    missing: dict[str, str]  # By worker: why it is missing.
    etcd: str
    evaluated: Evaluated | None = None  # The latest evaluation.
    relays: tuple[str, ...] = ()
    lineage: tuple[Forked, ...] = ()  # For a fork: where it began, after where its ancestors did.
    leaving: int = 0  # How many workers belong to hosts that are stopping.
    left: tuple[str, ...] = ()  # The workers whose hosts have stopped since the last layout. `layout` omits them.


def status(directory: str) -> StatusReport:
    store, run = open_run(directory)
    latest, dead = _watch(store)
    latest = unless_outlived(store, latest)
    if dead or not latest.live:
        forgotten.refuse_if_behind(store, directory)
    silence = f" for {timedelta(seconds=round(max(time.time() - latest.time, _WAIT_SECONDS)))}" if latest.time else ""
    why = f"No status update{silence}: the run was killed, or cannot reach its store. The same command resumes it."
    if unknown := dead and _has_coordinator(latest, run.id):
        why = (
            f"No status update{silence}, but a coordinator is still there: it cannot reach the store, or is frozen. "
            "The run may be training without checkpoints, unless this directory is a copy. Look at a host's output."
        )
    saved = max(saved_steps(store), default=0)
    if not latest.step:  # A coordinator that has just started writes a status before it has found the checkpoints.
        latest = msgspec.structs.replace(latest, step=saved, saved=saved)
    step, loss = _progress(store, latest, saved, dead)
    evaluations = (event for event in _results_backwards(store) if isinstance(event, Evaluated))
    evaluated = next(evaluations, None) if run.job.held_out else None
    is_evaluated = not run.job.held_out or (evaluated and evaluated.step == saved)
    if dead and not unknown and 0 < saved == latest.steps and is_evaluated and not in_doubt.marked(store):
        latest, dead = msgspec.structs.replace(latest, state="finished", detail=""), False  # Killed at the very end.
    elif dead and not unknown and saved >= max(step, latest.step) and _was_stopping(store, latest):
        latest, dead = msgspec.structs.replace(latest, state="stopped", detail=""), False
    layout, left = latest.layout, latest.left if latest.live else ()
    if layout and left:
        layout = msgspec.structs.replace(layout, workers=tuple(one for one in layout.workers if one.id not in left))
    return StatusReport(
        state="unknown" if unknown else "dead" if dead else latest.state,
        live=unknown or (latest.live and not dead),
        detail=why if dead else latest.detail,
        step=max(step, run.first_step),
        steps=latest.steps,
        loss=loss,
        saved=saved,
        layout=layout,
        slow=latest.slow,
        missing=latest.missing,
        etcd=latest.etcd,
        evaluated=evaluated,
        relays=latest.relays,
        lineage=lineage(run),
        leaving=latest.leaving,
        left=left,
    )


def unless_outlived(store: Store, latest: Status, system: System = REAL_SYSTEM) -> Status:
    """A coordinator that leaves while etcd is away records a stop. The hosts that stay are only paused, though."""
    if latest.state != "stopped" or not latest.addresses or ledger.read(store).stop_of(latest.launch):
        return latest
    first, end = beacon.read(store, latest.launch), system.monotonic() + _BEACON_SECONDS
    while system.monotonic() < end:
        system.sleep(0.1)
        if beacon.read(store, latest.launch) != first:
            return msgspec.structs.replace(latest, state="paused", detail=_NO_COORDINATOR, hosts=())
    return latest


def _was_stopping(store: Store, latest: Status) -> bool:
    """A stop that found nothing left to save has only the status to show for it."""
    return bool(latest.leaving or ((derived := read_status(store)) and derived.state == "stopped"))


def _watch(store: Store) -> tuple[Status, bool]:
    """The latest status, and whether the run is dead.

    A coordinator with a wrong clock or no route to the store writes no status, though the run trains on. So before a
    run of several hosts is called dead, the evidence logs of the other hosts' workers are watched too.
    """
    first = _latest_status(store)
    latest, silent = _wait_for_change(store, first, _WAIT_SECONDS)
    others = {w.host: w.id for w in first.layout.workers if w.host != first.host} if first.layout else {}
    if not silent or not others:
        return latest, silent
    workers = list(others.values())[:_WATCHED_HOSTS]
    before = last_evidence_segments(store, workers)
    latest, silent = _wait_for_change(store, first, _EVIDENCE_WAIT_SECONDS)
    if silent and last_evidence_segments(store, workers) != before:
        detail = "Workers are training, but the coordinator is not updating this status, so it is out of date."
        return msgspec.structs.replace(latest, state="training", detail=detail), False
    return latest, silent


def _plain_etcd(latest: Status) -> Etcd | None:
    """The store is not trusted with the user's login to etcd, which only https:// would send."""
    plain = [member for member in latest.etcd.split(",") if member and "https://" not in member]
    return Etcd(",".join(plain), _CONNECT_SECONDS, given_token()) if plain else None


def _has_coordinator(latest: Status, run: str) -> bool:
    """Whether the status's writer still listens, or etcd knows of a successor, which could write no status either."""
    with suppress(EtcdAway, UnbrokenError):
        if etcd := _plain_etcd(latest):
            if has_claim(etcd, run):
                return True
            if is_claimed(etcd, latest.coordinator):  # Another run has the same --ports.
                return False
    host, _, port = latest.coordinator.rpartition(":")
    with (
        suppress(OSError, ValueError, OverflowError),
        socket.create_connection((host, int(port)), _CONNECT_SECONDS) as connection,
    ):
        return not _is_a_later_process(connection, latest.time)
    return False


def _is_a_later_process(connection: socket.socket, written: float) -> bool:
    """Whether the other end is a process of this machine that began after the Unix time `written`."""
    address, port = connection.getpeername()[:2]
    with suppress(psutil.Error):
        for found in psutil.net_connections("tcp") if address == connection.getsockname()[0] else ():
            is_it = found.laddr in [(ip, port) for ip in (address, "0.0.0.0", "::")]
            if is_it and found.pid and found.status == psutil.CONN_LISTEN:
                return bool(psutil.Process(found.pid).create_time() > written)
    return False


def _wait_for_change(store: Store, first: Status, seconds: float) -> tuple[Status, bool]:
    """The latest status, and whether it is of a live run and was not rewritten within `seconds`."""
    latest, end, signal = first, time.monotonic() + seconds, beacon.read(store, beacon.REFERENCE)
    while latest.live and latest.time == first.time and time.monotonic() < end:
        time.sleep(0.1)
        if beacon.read(store, beacon.REFERENCE) != signal:
            return latest, False
        latest = _latest_status(store)
    return latest, latest.live and latest.time == first.time


def _progress(store: Store, latest: Status, saved: int, dead: bool) -> tuple[int, float | None]:
    """The latest step whose result is known, and its loss. A skipped step has none.

    After a failover or a restore the status has a step but no loss, so the history is searched. The history may lag
    if the store was unreachable, and a dead run's history may be ahead of its status.
    """
    if not dead and (latest.loss is not None or not latest.step):
        return latest.step, latest.loss
    reported = (event for event in _results_backwards(store) if isinstance(event, Stepped))
    lowest, highest = (saved, math.inf) if dead else (min(latest.saved, latest.step), latest.step)
    last = next((event for event in reported if lowest <= event.step <= highest), None)
    if last:
        return last.step, None if last.skipped else last.loss
    return 0 if latest.loss is None else latest.step, latest.loss


def _results_backwards(store: Store) -> Iterator[Stepped | Evaluated]:
    """The results that led to the run's present state, so without those that --from-save went back from.

    If that going back was refused, its checkpoints count again, and so do the steps up to them.
    """
    went_back_to = None
    for event in read_backwards(store, skip=lambda _: None):
        if isinstance(event, Started) and event.from_save and went_back_to is None:
            went_back_to = max([event.from_step, *saved_steps(store)])
        elif isinstance(event, Stepped | Evaluated) and (went_back_to is None or event.step <= went_back_to):
            yield event


def _latest_status(store: Store) -> Status:
    """The status file. A reference run writes none, so its status is derived from its history."""
    if (written := read_written_status(store)) is not None:
        return written
    status = Status(0.0, "training", "", 0, 0, None, 0, None, {}, {}, "", "", "")
    for event in read_backwards(store):
        status = msgspec.structs.replace(status, time=status.time or event.time)
        match event:
            case Finished():
                return msgspec.structs.replace(status, state="finished", step=event.step, steps=event.step)
            case Failed():
                status = msgspec.structs.replace(status, state="failed", detail=event.message)
            case Stepped() if not status.step:
                status = msgspec.structs.replace(status, step=event.step)
            case Started():
                return msgspec.structs.replace(status, steps=event.steps)
    return status
