"""An emergency checkpoint, which the workers write and commit without a coordinator. They meet only in the store.

Every holder of a layer state cuts it into the same shards. A worker uploads some of them, and then a *contribution*: a
small file with those shards' hashes, and the hashes of all that it holds. Whoever finds that the contributions cover
the model does what the coordinator would do: it checks the update's evidence, completes the history, and commits.

Each contribution and its shards are an attempt in the sense of attempts.py, so the ledger fences and cleans them alike.
"""

import secrets
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec

from unbroken.checkpoint import attempts, catalog
from unbroken.checkpoint.confirmation import TWO_MACHINES, needs_of, unconfirmed_layer_states
from unbroken.checkpoint.ledger import Ledger, LedgerState
from unbroken.checkpoint.manifest import (
    EMERGENCY_TAG,
    LARGEST_MANIFEST,
    Manifest,
    attempt_of,
    folder,
    is_complete,
    shard_prefix,
)
from unbroken.checkpoint.records.caught import caught_while_alone
from unbroken.checkpoint.records.logs import history_log, read_recorded_results
from unbroken.checkpoint.records.open_checks import read_reserve
from unbroken.checkpoint.records.pins import PinLog
from unbroken.checkpoint.retention import fewer_for_a_stop
from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.side_by_side import begin, side_by_side
from unbroken.comm import messages as m
from unbroken.comm.parties import majority, party_among
from unbroken.comm.settings import KEPT
from unbroken.comm.system import REAL_SYSTEM, System
from unbroken.comm.unrecorded_steps import RECENT
from unbroken.events import HASHES_DIFFER, Evicted
from unbroken.numerics.digests import Digests, whole_hash

_SUFFIX = "-contribution.json"


class Contribution(msgspec.Struct, frozen=True):
    launch: str | None
    testimony: m.Testimony
    shards: tuple[tuple[m.ShardId, m.Shard], ...]
    """A file with several layer states has all of each, and is listed under one: see worker/emergency_files.py."""
    history: m.RecentHistory
    """For a worker that has missed the last command, and with it the report of the step before."""


class Rejected(Exception):
    """The contributions cover the model, but their state does not count. The message says why."""


class Run(NamedTuple):
    """What a manifest needs to know of the run."""

    id: str
    launch: str | None
    layer_states: frozenset[str]
    aliases: dict[str, str]


class EmergencyCheckpoints:
    """One worker's access to the contributions. Every method may raise what `Ledger` does."""

    def __init__(self, store: Store, run: Run, timeline: int, system: System = REAL_SYSTEM) -> None:
        self.ledger = Ledger(store, run.launch, timeline)
        self._store, self._run, self._system = store, run, system
        self._known: dict[str, Contribution] = {}
        self._counts_when_full: list[int] = []
        """How many checkpoints could be pruned, at each call of `make_room`."""

    def contribute(
        self, prefix: str, testimony: m.Testimony, shards: Iterable[tuple[m.ShardId, m.Shard]], history: m.RecentHistory
    ) -> None:
        step = testimony.state.step  # Whoever commits records the earlier steps from its own memory.
        recent = tuple(event for event in history.steps if step - RECENT < event.step <= step)
        history = msgspec.structs.replace(history, steps=recent)
        contribution = Contribution(self._run.launch, testimony, tuple(shards), history)
        self._store.put(prefix + _SUFFIX, msgspec.json.encode(contribution))
        self._known[prefix + _SUFFIX] = contribution

    def contributions(self, state: LedgerState, step: int) -> list[Contribution]:
        """Those to `step` that may still count. Another launch may have computed that step with other rates."""
        new = [path for path in self._store.list(folder(step)) if path.endswith(_SUFFIX) and path not in self._known]
        side_by_side(self._system, self._read, new)
        found = []
        for path, contribution in sorted(self._known.items()):
            attempt = attempt_of(path)
            is_open = attempt and attempt[0] == step and attempts.may_be_committed(state, *attempt)
            if is_open and contribution.launch == self._run.launch:
                found.append(contribution)
        return found

    def _read(self, path: str) -> None:
        with suppress(msgspec.DecodeError):
            self._known[path] = msgspec.json.decode(self._store.get(path, LARGEST_MANIFEST) or b"", type=Contribution)

    def assemble(self, step: int, contributions: Sequence[Contribution]) -> Manifest | None:
        """None unless the shards hold every layer state, with the hashes of the majority or of the history."""
        testimonies = [one.testimony for one in contributions]
        digests = _majority_state(testimonies)
        if _dissenters(digests, testimonies):
            digests = self._reported_state(step, contributions) or digests
        shards = {shard.path: shard for shard in shards_with(digests, contributions).values()}.values()
        if digests.keys() != self._run.layer_states or not is_complete(digests, shards):
            return None
        by_path = tuple(sorted(shards, key=lambda shard: shard.path))
        return Manifest(step, digests, by_path, self._run.aliases, run=self._run.id)

    def _reported_state(self, step: int, contributions: Sequence[Contribution]) -> dict[str, Digests] | None:
        """The history has one hash for the whole state. So it decides a dispute if one party alone is wrong."""
        reports = [event for one in contributions for event in one.history.steps]
        reports += read_recorded_results(self._store, step, lambda _: None, self.ledger.last_read).steps.values()
        reported = {event.state for event in reports if event.step == step}
        testimonies = [one.testimony for one in contributions]
        for party in (m.machine_of, m.host_of, m.slot_of) if reported else ():
            for suspect in {party(one.worker) for one in testimonies}:
                digests = _majority_state([one for one in testimonies if party(one.worker) != suspect])
                if whole_hash(digests) in reported:
                    return digests
        return None

    def commit(
        self, manifest: Manifest, testimonies: Sequence[m.Testimony], history: m.RecentHistory, time: float
    ) -> None:
        """Commits the result of `assemble`, or raises `Rejected`. `history` is what this worker remembers."""
        store, step, (seq, *_) = self._store, manifest.step, manifest.attempts
        events = {event.step: event for event in history.steps if event.step <= step}
        is_reported = step in events
        if not is_reported and (decision := next((one.decision for one in testimonies if one.decision), None)):
            events[step] = decision.event(manifest.layer_states, time)
        # A log has one writer. No coordinator gets to the later half of its generations, so those are free as names.
        generation = m.last_generation(seq.generation) - secrets.randbelow(m.GENERATIONS // 2)
        log, pins = history_log(store, generation), PinLog(store, generation, lambda _: None)
        entries = {number: pins.take_pins(event) for number, event in sorted(events.items())}

        missing_shard = begin(self._system, partial(catalog.missing_shard, store, manifest))
        pins_are_open = begin(self._system, pins.open)
        recorded = read_recorded_results(
            store, min(history.recorded, step), lambda _: None, self.ledger.last_read
        ).steps
        lost, _ = missing_shard(), pins_are_open()
        state = self.ledger.read()  # This also fences the two logs.
        if not all(attempts.may_be_committed(state, step, attempt) for attempt in manifest.attempts):
            return
        reports = [known[step] for known in (events, recorded) if step in known]
        if not (reports and (is_reported or step in recorded or has_evidence(manifest, testimonies, state))):
            raise Rejected(f"No second replica has confirmed the update of step {step}.")
        if any(report.state != whole_hash(manifest.layer_states) for report in reports):
            raise Rejected(f"The workers' state is not the one that was reported for step {step}.")
        if caught_while_alone(state, reports[0]):
            raise Rejected(f"Step {step} comes from a machine that has computed wrongly.")
        if lost:
            raise Rejected(f"{lost} was written, but cannot be found. Check that all hosts share one --dir.")

        for worker in sorted(_dissenters(manifest.layer_states, testimonies)):
            log.append(Evicted(time, worker, f"corrupt: {HASHES_DIFFER}"))
        for number in (number for number in entries if number not in recorded):
            if evaluated := events[number].evaluated:
                log.append(evaluated)
            log.append(entries[number])
        pins.flush()
        log.flush()
        attempts.commit(self.ledger, manifest, seq, retention=None, just_read=state, is_for_a_stop=True)
        state = self.ledger.last_read or state
        if len(attempts.prunable_steps(state)) > (state.keep.saves if state.keep else KEPT) + 1:  # After two in a row.
            attempts.clean_up(self.ledger, seq, self._retention(state), system=self._system)

    def make_room(self, step: int) -> None:
        """The store has refused a write. This gives up the attempts that cannot help, and next time a checkpoint."""
        obstacles = set()
        for path in self._store.list("saves"):
            attempt, is_ordinary = attempt_of(path), path.endswith(".safetensors") and EMERGENCY_TAG not in path
            if attempt and (attempt[0] < step or (attempt[0] == step and is_ordinary)):
                obstacles.add(attempt)
        state, counts = self.ledger.read(), self._counts_when_full
        count = len(attempts.prunable_steps(state))
        at_most = fewer_for_a_stop(counts[0], count) if count in counts else 0
        counts.append(count)
        attempts.clean_up(
            self.ledger, m.SequenceNumber(0, 0), self._retention(state, at_most), obstacles, system=self._system
        )

    def _retention(self, state: LedgerState, at_most: int = 0) -> attempts.Retention:
        return attempts.retention_for_a_worker(state)._replace(reserve=read_reserve(self._store), at_most=at_most)


def new_prefix(state: LedgerState, step: int, seq: m.SequenceNumber) -> str:
    """For a worker's files. It names the first attempt from `seq` on that no clean-up has aborted."""
    aborted = {abort.seq for abort in state.aborted if abort.step == step}
    while seq in aborted:
        seq = seq._replace(number=seq.number + 1)
    return shard_prefix(step, seq)


def shards_with(digests: Mapping[str, Digests], contributions: Iterable[Contribution]) -> dict[m.ShardId, m.Shard]:
    """The stored shards of these very layer states. A file with a block of layers replaces those with one of them."""
    found = []
    for one in contributions:
        wrong = {name for name, own in one.testimony.state.digests.items() if digests.get(name, own) != own}
        sound = ((index, file) for (_, index), file in one.shards if wrong.isdisjoint(file.tensors))
        found += [((name, index), file) for index, file in sound for name in file.tensors if name in digests]
    return dict(sorted(found, key=lambda item: len(item[1].tensors)))


def have_other_hashes(contributions: Sequence[Contribution]) -> bool:
    testimonies = [one.testimony for one in contributions]
    return bool(_dissenters(_majority_state(testimonies), testimonies))


def _majority_state(testimonies: Sequence[m.Testimony]) -> dict[str, Digests]:
    """It lacks the layer states about which the holders are tied."""
    votes: dict[str, dict[str, Digests]] = {}
    for one in testimonies:
        for name, digests in one.state.digests.items():
            votes.setdefault(name, {})[one.worker] = digests
    return {name: right for name in sorted(votes) if (right := majority(votes[name]))}


def _dissenters(digests: Mapping[str, Digests], testimonies: Sequence[m.Testimony]) -> set[str]:
    return {one.worker for one in testimonies if not one.state.digests.items() <= digests.items()}


def has_evidence(manifest: Manifest, testimonies: Sequence[m.Testimony], state: LedgerState) -> bool:
    """Whether an update counts although no coordinator is known to have reported it.

    A dispute in the ledger is left to a coordinator. The ledger may hold something against a worker that is not vetted.
    A party that is outvoted about one layer state cannot vouch for another alone.
    """
    if any(claim.step >= manifest.step for claim in state.mismatches):
        return False
    party, outvoted = party_among([one.worker for one in testimonies]), _dissenters(manifest.layer_states, testimonies)
    testimonies, suspects = [one for one in testimonies if one.worker not in outvoted], set(map(party, outvoted))
    vouched_for = {name for one in testimonies if party(one.worker) not in suspects for name in one.state.digests}
    if vouched_for != manifest.layer_states.keys():
        return False
    needs: dict[str, dict[str, int]] = {}
    for one in testimonies:
        own = needs_of(one.worker, one.witnesses) if one.is_vetted else dict.fromkeys(one.state.digests, TWO_MACHINES)
        least = needs.setdefault(one.worker, {})  # A worker testifies again if it hears more.
        least |= {name: min(own.get(name, 0), least.get(name, TWO_MACHINES)) for name in one.state.digests}
    return not unconfirmed_layer_states(held=needs, needs=needs)
