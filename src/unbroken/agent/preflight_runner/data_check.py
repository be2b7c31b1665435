"""Before a host starts its workers, compares its learning rates and its data with the run's, batch by batch.

The history has hashes of what each step used. checkpoint/records/fingerprints.py has those of the steps to come, if the
data loads quickly enough. Whatever cannot be compared gets a warning.
"""

import math
import os
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import repeat

import msgspec
from msgspec.structs import replace

from unbroken.agent.fork_client import DataCheckRole, DataFinding
from unbroken.agent.preflight_runner.batch_reader import BatchReader, Unreadable
from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records import fingerprints
from unbroken.checkpoint.records.fingerprints import Hashing, HashList
from unbroken.checkpoint.records.logs import read_backwards, read_recorded_results
from unbroken.checkpoint.records.run import read_status
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.errors import Damaged, JobFailed, Refused
from unbroken.events import Failed, Stepped
from unbroken.numerics.batch_hashes import names_of
from unbroken.numerics.calls import open_job
from unbroken.numerics.constants import Constants
from unbroken.numerics.data_order import Hashed
from unbroken.numerics.rate_hashes import RateHashes

_RESUME_SECONDS, _GOING_BACK_SECONDS = 1.0, 60.0
"""The time for loading recorded steps again. --from-save gets more, since it sets checkpoints aside."""
_REREAD_SECONDS = 300.0
"""If a later epoch would mix two versions of an example, the recorded steps get this time more, if it suffices."""
_AHEAD_SECONDS = 5.0
"""Batches that no host has hashed yet are hashed only if all of them load within this time."""
_TRIAL_SECONDS = 0.5
"""How far the loading may fall behind that pace. It gives up then, so a large data set costs little more than this."""
_SAMPLED_STEPS = 256
"""The job's fingerprint has the rate of each step up to this one."""
_LESS_THAN_THE_BATCH = {
    Hashed.EXAMPLES: "Only the examples are compared between hosts and at a resume, and not what collate makes of them",
    Hashed.BATCH_WITHOUT_OBJECTS: "Data within objects of other types than tensors, arrays, lists and dictionaries is "
    "not compared between hosts or at a resume",
    Hashed.NOTHING: "The data is not compared between hosts or at a resume",
}


def check_inputs(role: DataCheckRole, timeout: float, answer: int) -> None:
    """Writes its findings to the descriptor `answer`. A call of the job that takes `timeout` s kills the process."""

    def report(finding: DataFinding) -> None:
        os.write(answer, msgspec.json.encode(finding) + b"\n")

    settings = role.settings
    try:
        store = for_host(open_store(settings.directory), settings.deadline)
        check = InputCheck(store, settings.from_save, lambda text: report(DataFinding("warning", text)))
        check.check_rates(role.rates, role.live)
        reader = BatchReader(open_job(settings.job), timeout)
        if role.live and (status := read_status(store)):  # With more steps, this host may yet be refused.
            reader.steps_of_first_epoch = min(reader.steps_of_first_epoch, status.steps)
        check.check_data(reader, role.is_new)
        check.record_rates(role.rates, role.live)
    except StoreError as error:
        report(DataFinding("store error", str(error)))
    except Damaged as error:
        report(DataFinding("damaged", str(error)))
    except Refused as error:
        report(DataFinding("differs", str(error)))
    else:
        report(DataFinding("passed"))


@dataclass
class InputCheck:
    """Its checks raise `Refused`, with a clause that says what differs."""

    store: Store
    from_save: int | None
    warn: Callable[[str], None]

    def __post_init__(self) -> None:
        self._start = max(saved_steps(self.store), default=0) if self.from_save is None else self.from_save
        recorded = read_recorded_results(self.store, self._start, self._damaged).steps
        self._recomputed = [recorded[step] for step in sorted(recorded) if step > self._start]
        self._trained = max(self._start, *recorded, 0)
        self._hashing = Hashing(Hashed.BATCH, 0)

    def check_rates(self, rates: RateHashes, live: bool) -> None:
        """The rates of recorded steps must not change. Later ones may, unless the run is `live`."""
        last = next(self._earlier_steps(), None)
        for event in ([last] if last else []) + self._recomputed:
            if _is_comparable(rates, event) and rates.after(event.step) != event.rates:
                raise Refused(f"the learning rates up to step {event.step} are not those that the run trained with")
        if live and (theirs := fingerprints.read_rates(self.store)) and (step := rates.first_difference(theirs)):
            raise Refused(f"the learning rate of step {step} is not the one that the run's other hosts have")
        compared = last.step if last and _is_comparable(rates, last) else 0
        if self._start > max(compared, _SAMPLED_STEPS) and rates.constant is None:
            self.warn(f"Only samples of the learning rates up to step {self._start} could be compared with the run's.")

    def check_step(self, reader: BatchReader, rates: RateHashes, event: Stepped) -> None:
        """Compares the inputs of one recorded step, as far as it can. It writes nothing."""
        if _is_comparable(rates, event) and rates.after(event.step) != event.rates:
            raise Refused(f"the learning rates up to step {event.step} are not those that the run trained with")
        if (hashing := fingerprints.read_hashing(self.store)) and hashing.hashed != Hashed.NOTHING:
            self._use(hashing, reader)
            with suppress(Unreadable):
                self._check_recorded_step(reader, event, math.inf)

    def record_rates(self, rates: RateHashes, live: bool) -> None:
        theirs = fingerprints.read_rates(self.store)
        if theirs is None or (rates != theirs and (not live or rates.end > theirs.end)):
            fingerprints.write_rates(self.store, rates)

    def check_data(self, reader: BatchReader, is_new: bool) -> None:
        """`is_new` says that this host has just begun the run, so that it has no other's data to match."""
        hashing = fingerprints.read_hashing(self.store) or self._choose_hashing(reader)
        self._use(hashing, reader)
        if hashing.notes:
            self.warn(
                f"Not compared between hosts or at a resume: {', '.join(hashing.notes)}. Like a process id or a time, "
                "each did not depend on the examples that were tried. If it is data, use a tensor."
            )
        if hashing.hashed in _LESS_THAN_THE_BATCH:
            self.warn(
                f"{_LESS_THAN_THE_BATCH[hashing.hashed]}. Loaded twice, a batch had other bytes, as when it is padded "
                "in torch.empty, or it refers to objects that are too large to hash."
            )
        if hashing.hashed == Hashed.NOTHING:
            return
        # If the first hosts hashed all the batches that have been trained on, the history adds little.
        listed = len(HashList(self.store, "steps").read()) >= min(self._trained, reader.steps_of_first_epoch)
        unchecked = self._check_recorded_steps(reader, listed)
        steps_known = self._check_ahead(reader, "steps", reader.step, reader.steps_of_first_epoch)
        held_out_known = self._check_ahead(reader, "held-out", reader.held_out, reader.held_out_batches)
        if marks := sorted({names_of(place)[-1] for place, _ in reader.hasher.constants.own}):
            self.warn(
                f"Not compared between hosts or at a resume: {', '.join(marks)}. Like a rank, each has one value for "
                "all examples here, and another one on the run's first host. Only exceptions to it are compared. "
                "The first and the last layer are computed with both values, and the run stops if the results differ."
            )
        if reader.hasher.opaque:
            self.warn(f"Data within {', '.join(sorted(reader.hasher.opaque))} cannot be hashed, so is not compared.")
        if not is_new and (not steps_known or (unchecked and not listed)):
            self.warn(
                "Not all of this host's data could be compared with the run's, since it takes too long to load, or "
                f"does not load. {unchecked}Hosts that train together still compare every batch."
            )
        elif not is_new and not held_out_known:
            self.warn("Only samples of this host's held-out set could be compared with the run's.")

    def _use(self, hashing: Hashing, reader: BatchReader) -> None:
        self._hashing, reader.hasher.hashed, reader.hasher.notes = hashing, hashing.hashed, hashing.notes
        reader.hasher.constants = Constants(hashing.constants)

    def _choose_hashing(self, reader: BatchReader) -> Hashing:
        reader.hasher.notes, constants = reader.find_notes_and_constants()
        proposed = Hashing(reader.stable_hashing(), self._trained, reader.hasher.notes, constants)
        return fingerprints.agree_on_hashing(self.store, proposed)

    def _damaged(self, message: str) -> None:
        self.warn(f"{message} This host's data and rates cannot be compared with a step whose record is lost.")

    def _earlier_steps(self) -> Iterator[Stepped]:
        """The recorded steps that will not be computed again, newest first."""
        due, early = self._start, dict[int, Stepped]()  # A run that went back and returned has lower steps later.
        for event in read_backwards(self.store, self._damaged) if due else ():
            if isinstance(event, Stepped) and event.step <= due:
                early.setdefault(event.step, replace(event, examples=None))
            while due in early:
                yield early.pop(due)
                if not (due := due - 1):
                    return
        if due:
            self.warn(f"The history lacks step {due}, so this host's data and rates cannot be compared with it.")
        yield from (early[step] for step in sorted(early, reverse=True))

    def _check_recorded_steps(self, reader: BatchReader, listed: bool) -> str:
        """Goes on until it has seen every example. If it cannot, returns a sentence that says where it stopped."""
        ends, skipped = self._time_limits(reader, listed), ""
        for events in (self._recomputed, self._earlier_steps()):
            for event, end in zip(events, ends, strict=False):
                if reader.has_seen_all:
                    return skipped
                try:
                    self._check_recorded_step(reader, event, end)
                except Unreadable:
                    skipped = skipped or f"Step {event.step} is the first that was left out. "
                    if reader.now() > end or not event.data:
                        return skipped
        return skipped

    def _time_limits(self, reader: BatchReader, listed: bool) -> Iterator[float]:
        """For each step. They rise at the pace that loads all examples in time, unless other hosts are in the run."""
        usual = _RESUME_SECONDS + (0 if listed else _AHEAD_SECONDS) if self.from_save is None else _GOING_BACK_SECONDS
        end, status = reader.now() + usual, read_status(self.store)
        steps, is_alone = 0 if listed else reader.steps_to_reread(self._trained), False
        for done in range(1, steps + 1):
            if not is_alone and reader.now() > end:
                if read_status(self.store) != status:  # They compare every batch with this host's.
                    break
                is_alone = True
            yield end + _REREAD_SECONDS * done / steps
        yield from repeat(end)

    def _check_recorded_step(self, reader: BatchReader, event: Stepped, end: float) -> None:
        if not event.data:  # An older version of Unbroken recorded it.
            raise Unreadable
        load = partial(reader.step, event.step, end)
        if load() == event.data:
            return
        if event.step <= self._hashing.since:
            for hashed in (Hashed.BATCH_WITHOUT_OBJECTS, Hashed.BATCH):
                with reader.hashing(hashed):
                    if reader.stable(load) == event.data:
                        return
        if reader.stable(load) != event.data:
            raise Refused(
                f"the data set differs: the batch of step {event.step} is not the one that the run trained on "
                "(`unbroken history DIR --examples` lists its examples)"
            )

    def _check_ahead(self, reader: BatchReader, name: str, hash_of: Callable[[int], int], count: int) -> bool:
        """Compares the batches 1 to `count` with the list `name`, and adds to it. False if some were left out."""
        stored, done, complete = HashList(self.store, name), 0, True
        while done < count:
            if not (known := stored.read()[done:count]):
                if not (hashes := _hash_if_quick(reader, hash_of, range(done + 1, count + 1))):
                    return False
                stored.extend(done, hashes)
                if (known := stored.read()[done:count]) == hashes:
                    return complete and all(hashes)
            for number, expected in enumerate(known, done + 1):
                found = _or_zero(partial(hash_of, number))
                if expected and found not in (expected, 0):
                    found = _or_zero(partial(reader.stable, partial(hash_of, number)))
                if expected and found not in (expected, 0):
                    self._refuse_unless_mended(name, number, found)
                    stored.forget_from(number - 1)
                    return self._check_ahead(reader, name, hash_of, count)
                complete &= bool(expected and found)
            done += len(known)
        return complete

    def _refuse_unless_mended(self, name: str, number: int, found: int) -> None:
        """After the job has failed, as on a bad example, the user may mend data that the run has not trained on."""
        what = f"the data set differs: the batch of step {number}"
        if name == "held-out":
            what = f"the held-out set differs: its micro-batch {number - 1}"
        outcomes = (e for e in read_backwards(self.store, self._damaged) if isinstance(e, Stepped | Failed))
        last = next(outcomes, None)
        may_mend = isinstance(last, Failed) and self._may_be_mended(name, number, last)
        # A host that still has the old data must not put it back.
        if not (last and may_mend and HashList(self.store, name).claim_mend(last.time, number, found)):
            raise Refused(
                f"{what} is not the one that the run began with. If you changed it on purpose before the run used "
                f"it, stop the run and delete {fingerprints.FOLDER}/{name}-* in --dir"
            )
        self.warn(f"Since the run failed, {what} has changed. The run goes on with this host's data.")

    def _may_be_mended(self, name: str, number: int, failure: Failed) -> bool:
        """Whether a first difference at batch `number` can be what the user did about the `failure`."""
        since, known = self._hashing.since, HashList(self.store, name).read()
        if name == "steps" and since < number <= self._trained:
            return False
        if since:  # A list that was begun in the middle of the run may itself be of edited data.
            return True
        if failure.in_doubt:  # No single step has failed.
            return True
        # A copy that has the same batch for the step that failed has mended nothing, and may be a stale one.
        mends = name == "held-out" or number == self._trained + 1 or not all(known[self._trained : self._trained + 1])
        return mends and failure.status == JobFailed.status


def _is_comparable(rates: RateHashes, event: Stepped) -> bool:
    return bool(event.rates and rates.after(event.step) and (event.rates_from or not rates.is_random))


def _hash_if_quick(reader: BatchReader, hash_of: Callable[..., int], numbers: range) -> list[int]:
    """The batches' hashes, or none if they would take too long. One that does not load, or varies, has the hash 0."""
    hashes, began = list[int](), reader.now()
    with reader.within(2 * _AHEAD_SECONDS):
        for number in numbers:
            share = _TRIAL_SECONDS + _AHEAD_SECONDS * (len(hashes) + 1) / len(numbers)
            hashes.append(_or_zero(partial(hash_of, number, began + share)))
            if reader.now() > began + share:
                return []
        # One bad read must not become the record, against which every sound host would be refused.
        return [hashed * (hashed == _or_zero(partial(hash_of, n))) for n, hashed in zip(numbers, hashes, strict=True)]


def _or_zero(load: Callable[[], int]) -> int:
    try:
        return load()
    except Unreadable:
        return 0
