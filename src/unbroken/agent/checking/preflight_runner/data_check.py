"""Before a host starts its workers, compares its data with the run's pins, or sets those if it is the first host.

It does only what is quick, so that a wrong copy is turned away at once. The steps check the rest as they use it.
"""

import math
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain, islice
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from unbroken.agent.checking.older_runs import revision_of
from unbroken.agent.checking.preflight_runner.batch_reader import BatchReader, Unreadable
from unbroken.agent.checking.preflight_runner.loaded_job import LoadedJob, load_noting_inputs
from unbroken.agent.checking.preflight_runner.recorded_inputs import InputCheck
from unbroken.agent.checking.preflight_runner.subprocesses import NoAnswer, in_child
from unbroken.agent.init_from.mixtures import check_past_turns, has_new_weights, record_mixture
from unbroken.agent.processes.fork_client import DataCheckRole, DataFinding, DataNotReproducible
from unbroken.checkpoint.one_reading import OneReadingStore
from unbroken.checkpoint.records import pins
from unbroken.checkpoint.records.fingerprints import HashList
from unbroken.checkpoint.records.pins import Baseline
from unbroken.checkpoint.records.run import read_bits
from unbroken.checkpoint.records.texts import first_future
from unbroken.checkpoint.store import Store, StoreError, open_store
from unbroken.checkpoint.store.timeouts import for_host
from unbroken.data.data_paths import DataPaths
from unbroken.data.example_pins import survey_examples
from unbroken.data.job_reads import hash_reads, stamps_of_reads
from unbroken.data.memory import DataInMemory, names_of
from unbroken.data.modules import imported_code, library_versions
from unbroken.data.names import translation
from unbroken.data.pins import (
    ABSENT,
    MOST_REMEMBERED,
    OF_PASSES,
    WRITTEN,
    DataPlan,
    ExampleKind,
    changed_keys,
    describe_change,
    is_of_an_example,
    is_written,
)
from unbroken.data.sources import check_weights, record_of
from unbroken.data.turns import BadWeights
from unbroken.data.unpinned import Unpinnable, UnpinnedReads, connections
from unbroken.data.unseen_reads import Suffixes, find_unseen_reads
from unbroken.data.watch import DataWatch, anchors_of
from unbroken.errors import Damaged, JobFailed, Refused
from unbroken.events import Failed, Pins
from unbroken.job import EXAMPLES, PAST_STEPS, Job, way_on
from unbroken.numerics.digests import digest
from unbroken.numerics.fork_start import with_fork_start
from unbroken.numerics.future import Part, replaced_parts
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.revision import with_revision
from unbroken.preflight.fingerprint import PreflightResult, Samples, example_of

K = TypeVar("K")

_RESUME_SECONDS, _LONG_RESUME_SECONDS = 1.0, 60.0
"""For loading recorded steps again. --from-save gets more, as it sets checkpoints aside. So does a run without pins."""
_RELOAD_SECONDS = 300.0
"""So much longer, if that is enough, where pins do not vouch for the examples."""
_AHEAD_SECONDS = 5.0
"""The batches to come are hashed only at a pace that gets through all of them within this time."""
_TRIAL_SECONDS = 0.5
"""How far the loading may fall behind that pace. It gives up then, so a large data set costs little more than this."""
_PINNED_SHARE = 0.1
"""The share of those two times that data gets whose pins do not depend on these loads."""
_NUMBERS = "its numbers for training"
_DROP_IT = "If that is a rank, a folder, a time or an id of the process, drop it in `collate`"


class _CannotBeMended(Refused):
    """No batch would show whether a step has used what has changed."""


class _Uncompared(Refused):
    """Nothing is known to differ, but that could not be ruled out."""


def check_inputs(role: DataCheckRole, timeout: float, answer: int, early: LoadedJob | None = None) -> None:
    """Writes its findings to the descriptor `answer`. A call of the job that takes `timeout` s kills the process."""

    def report(finding: DataFinding) -> None:
        os.write(answer, msgspec.json.encode(finding) + b"\n")

    settings, connected = role.settings, connections()
    try:
        store = OneReadingStore(for_host(open_store(settings.directory), settings.deadline))
        with store.one_reading():
            recorded = InputCheck(store, settings.from_save, lambda text: report(DataFinding("warning", text)))
            unknown_until = recorded.check_rates(role.rates)
            revision, is_reweighted = revision_of(store), has_new_weights(store, role.samples.future)
        to_the_store = connections() - connected
        loaded = early or load_noting_inputs(settings.job)
        job = with_fork_start(with_revision(loaded.job, revision), recorded.fork_start)
        loaded = loaded._replace(job=job, own_connections={*loaded.own_connections, *to_the_store})
        check = DataCheck(recorded, loaded, role.samples, timeout, role.is_brief, settings.directory)
        check_weights(check.model)
        if unknown_until:
            _refuse_unless_trusted(job, f"the run has only samples of its learning rates up to step {unknown_until}")
        if is_reweighted:
            check_past_turns(store, settings.directory, check.model, recorded.trained)
        plan = check.run(role.is_edited)
        record_mixture(store, record_of(check.model, loads=not role.is_brief), role.samples.future)
    except StoreError as error:
        report(DataFinding("store error", str(error)))
    except Damaged as error:
        report(DataFinding("damaged", str(error)))
    except (DataNotReproducible, BadWeights, Unpinnable, _Uncompared) as error:
        report(DataFinding("refused", str(error)))
    except Refused as error:
        report(DataFinding("differs", str(error)))
    else:
        report(DataFinding("passed", plan=plan))


def refuse_unpinnable(file: JobFile, preflight: PreflightResult, store: Store, directory: str) -> None:
    """For `reference`, which pins its data itself. Makes a starting host's trial loads in a child."""
    recorded = InputCheck(store, None, lambda _: None)

    def try_loads() -> list[None]:
        loaded = load_noting_inputs(file)
        job = with_fork_start(with_revision(loaded.job, preflight.revision), recorded.fork_start)
        DataCheck(recorded, loaded._replace(job=job), Samples(), math.inf, False, directory)
        return []

    list(in_child(lambda: "the data set", try_loads, None, 1, math.inf))


class DataCheck:
    """Raises `Refused`, with a clause that says what differs. If it `is_brief`, it loads only the first batches."""

    def __init__(
        self, recorded: InputCheck, loaded: LoadedJob, samples: Samples, timeout: float, is_brief: bool, directory: str
    ) -> None:
        """`samples` are the preflight's, which has loaded the job in another process."""
        self._recorded, self._store, self._samples, self._is_brief = recorded, recorded.store, samples, is_brief
        memory, reads = DataInMemory(job := loaded.job), hash_reads(job, loaded.read, directory)
        writable = frozenset(memory.writable)
        self._plan = DataPlan(memory=memory.digests, job_reads=reads, writable=writable, written=samples.written)
        self._plan = replace(self._plan, unseen=self._find_unseen_reads(job, memory.paths, timeout, directory))
        self._plan = replace(self._plan, began=time.time())
        self._watch = DataWatch(self._plan, directory)
        self._watch.begin(job)
        self._plan = replace(self._plan, loaded_with_job=anchors_of(self._watch.all_known().paths()))
        self._unpinned = UnpinnedReads(loaded.own_connections)
        self._reader = reader = BatchReader(job, timeout, self._trial_loading)
        self.model = reader.model
        usual = self.model.on_example
        self.model.on_example = lambda _, __, ___, example, ____: self._unpinned.of_collate.note_example(example)
        if part := _first_difference(samples.first_batch, reader.first_batch()):
            raise DataNotReproducible(f"The first batch had another {part}. {_DROP_IT}.")
        if not is_brief:
            reader.look_for_padding()
            reader.load_from_all_over()
        self._used, known = self._watch.take_used(), self._watch.all_known()
        self._anchors = anchors_of(known.paths()) | anchors_of(self._used.paths())
        pinned = {*known.paths(), *self._used.paths()} - self._used.written
        whole = pinned & {*known.whole, *self._used.whole}
        self._watch.refuse_if_served()
        self._unpinned.refuse_if_outside(job, bool(known.whole or self._plan.unseen))
        self._reads_unpinned = bool(job.unpinned_files) or EXAMPLES in job.unpinned or self._unpinned.any_beside(pinned)
        opens_files = self._used.absent or self._used.listed or self._used.written or whole - known.whole.keys()
        self._is_pinned_without_loads = not (self._reads_unpinned or opens_files)
        """Whether the examples come only from memory, and from files that are known once the job is loaded."""
        reader.load_within(self._watch.loading)
        self.model.on_example = usual
        self._plan = replace(self._plan, examples=self._survey_examples(timeout))
        others = imported_code(), memory.settings, stamps_of_reads(job, loaded.read, reads)
        self._numbers, self._loader = memory.numbers, memory.numbers + digest(repr(others).encode())
        """The hash of all that turns the data into examples and is not pinned. It begins with that of the numbers."""
        self._parts = {_NUMBERS: memory.numbers_of_past, "its texts for training": memory.words_of_past}
        self._parts |= library_versions()
        """What may alter the examples so far, as a moved file or a new comment in the code does not."""
        self._older_parts = {"its numbers": memory.numbers, "its texts": memory.words}
        """Earlier versions stored these instead, which take in the held-out sets and a mixture's weights."""
        self._replaced: list[Part] = []
        """The parts of the job's future that are not those of the baseline."""
        self._held_out_files: set[str] = set()
        self._run_s_loader, self._run_s_parts, self._is_edited = "", dict[str, str](), False

    @property
    def _has_new_loader(self) -> bool:
        return self._run_s_loader != self._loader

    def run(self, is_edited: bool = False) -> DataPlan:
        """`is_edited` is `Changes.may_reach_the_data`."""
        self._is_edited = is_edited
        plan = self._compare_or_pin()
        is_the_only_one = not (self._recorded.others_are_training or self._is_brief)
        if is_the_only_one and (self._has_new_loader or _NUMBERS not in self._run_s_parts):
            pins.write_loader(self._store, self._loader, self._parts)
        elif self._has_new_loader:
            pins.write_loader(self._store, self._numbers, self._run_s_parts)
        return plan

    @contextmanager
    def _trial_loading(self) -> Iterator[None]:
        with self._watch.loading(), self._unpinned.loading():
            yield

    def _compare_or_pin(self) -> DataPlan:
        while True:
            number, baseline = pins.read_baseline(self._store)
            expected, mends = baseline or self._older_baseline(), 0.0
            self._replaced = replaced_parts(expected.future or first_future(self._store), self._samples.future)
            expected = expected.apart_from(self._replaced)
            loader, self._run_s_parts = pins.read_loader(self._store)
            self._run_s_loader = loader or expected.loader
            try:
                plan = self._compare(expected, pins.read_pins(self._store, number, baseline), has_pins=bool(baseline))
                if baseline:
                    return plan
            except Refused as difference:
                mends = self._check_mend(expected, difference)
            taken = replace(self._take_baseline(), since=expected.since, mends=mends, job_reads=self._plan.job_reads)
            if pins.create_baseline(
                self._store, number + 1, replace(taken, loader=self._loader, future=self._samples.future)
            ):
                return self._plan_with(taken.files)

    def _find_unseen_reads(self, job: Job, named: Iterable[str], timeout: float, directory: str) -> Suffixes:
        def load_and_find() -> list[bytes]:
            (watch := DataWatch(self._plan)).begin(job)
            (reader := BatchReader(job, timeout, watch.loading)).first_batch()
            if not self._is_brief:
                reader.load_from_all_over()
            used = watch.take_used()
            return [os.fsencode(path) for path in (*used.paths(), *used.written, *watch.all_known().paths())]

        def load() -> list[str]:
            return list(map(os.fsdecode, in_child(lambda: "the data set", load_and_find, bytes, 1, timeout)))

        try:
            return find_unseen_reads(named, DataPaths(job, directory), load)
        except (OSError, NoAnswer):  # If there are such reads, `UnpinnedReads` then refuses the job.
            return {}

    def _survey_examples(self, timeout: float) -> ExampleKind:
        def elsewhere(load: Callable[[], list[int]]) -> list[int]:
            with suppress(NoAnswer):  # The data set's threads do not survive a fork, for example.
                return list(in_child(lambda: "the data set", load, int, 1, min(timeout, 2 * _AHEAD_SECONDS)))
            return load()

        return survey_examples(self.model, self._reader.now, elsewhere)

    def _older_baseline(self) -> Baseline:
        """What a run without pins knows of its data. That is nothing, if it is new."""
        steps, held_out = (dict(enumerate(HashList(self._store, name).read(), 1)) for name in ("steps", "held-out"))
        bits, trained = read_bits(self._store), self._recorded.trained
        older = Baseline(examples=bits.examples if bits and trained else {}, since=trained)
        is_comparable = not (self._recorded.has_old_hashes or self._reader.loads_into_zeros)
        return replace(older, steps=steps, held_out=held_out) if is_comparable else older

    def _compare(self, expected: Baseline, of_run: Pins, has_pins: bool) -> DataPlan:
        pinned = {key: pin for key, pin in of_run.items() if not is_of_an_example(key)}
        examples = ((key, pin) for key, pin in of_run.items() if is_of_an_example(key))
        if "evaluation" in self._replaced:  # A new held-out file is no copy of the old one.
            self._held_out_files = self._only_held_out() - expected.anchors.keys()
        anchors = {path: size for path, size in self._anchors.items() if path not in self._held_out_files}
        names, paths = translation(anchors, expected.anchors), translation(expected.anchors, anchors)
        self._watch.plan = replace(self._plan, names=names, paths=paths)
        self._watch.know(pinned)
        caches = {names(path): WRITTEN for path in self._used.written}
        newest_first = (
            key for key in reversed(pinned) if pinned[key] != ABSENT and not is_written(key, pinned, caches)
        )
        found = self._watch.as_time_allows(self._watch.pins_of_keys(newest_first), self._reader.now)
        for key in sorted(changed_keys(pinned, found), key=lambda key: not key.endswith(OF_PASSES)):
            raise (_CannotBeMended if key.endswith(OF_PASSES) else Refused)(describe_change(key))
        self._compare_samples(expected)
        skipped = 0
        if not self._pins_vouch(expected, all(key.endswith(OF_PASSES) for key in pinned.keys() - found.keys())):
            skipped = self._compare_recorded_steps(expected, has_pins)
            self._compare_listed_batches(expected)
        if has_pins:
            self._compare_memory(expected)
        self._judge_gaps(expected, has_pins, skipped)
        return self._plan_with(dict(islice(chain(pinned.items(), examples), MOST_REMEMBERED)) | found)

    def _only_held_out(self) -> set[str]:
        """The files that loads from all over the held-out sets read, and those of the data set do not."""
        used = []
        for load in (self._reader.load_held_out_from_all_over, self._reader.load_from_all_over):
            self._watch.take_used()
            load()
            used.append(set(anchors_of(self._watch.take_used().paths())))
        return used[0] - used[1]

    def _pins_vouch(self, expected: Baseline, has_all_files: bool) -> bool:
        """Whether the same code will read the same data, so that there is no need to load any batch again."""
        is_same = (expected.memory, expected.job_reads) == (self._plan.memory, self._plan.job_reads) and has_all_files
        has_doubts = self._has_new_loader or self._is_edited or self._recorded.from_save is not None
        return self._is_pinned_without_loads and is_same and not has_doubts

    def _plan_with(self, known: Pins) -> DataPlan:
        plan, is_padded = self._watch.plan, self._reader.loads_into_zeros
        return replace(plan, pins=known, has_files=bool(self._anchors), loads_into_zeros=is_padded)

    def _compare_samples(self, expected: Baseline) -> None:
        if (key := _first_difference(expected.examples, self._samples.examples)) is not None:
            raise Refused("{1} differs, first in example {0}".format(*example_of(key)))
        if part := _first_difference(expected.first_batch, self._samples.first_batch):
            raise Refused(f"the data set differs: the first batch has another {part}. {_DROP_IT}")

    def _compare_memory(self, expected: Baseline) -> None:
        """The same data may have other names, if those contain a path."""
        run, here, free = expected.memory, self._plan.memory or {}, names_of(self._replaced)
        pinned = {name: hashed for name, hashed in run.items() if not name.startswith(free)}
        if name := _first_difference(pinned, here) or min(filter(None, _unmatched(run, here, free)), default=""):
            raise Refused(
                f"the data set differs: `{name}`, which job() has read or generated, is not what the run began with. "
                "Put the run's data back, or fork the run with --init-from"
            )
        # A job with a cache reads fewer files at its second load, so only a file in place of another counts.
        replaced, replacing = _unmatched(expected.job_reads, self._plan.job_reads)
        swapped = replacing if replaced and "evaluation" not in self._replaced else ""
        if file := _first_difference(expected.job_reads, self._plan.job_reads) or swapped:
            raise Refused(describe_change(f"{file}, which job() reads,"))

    def _compare_recorded_steps(self, expected: Baseline, has_pins: bool) -> int:
        """Returns the last step that could not be compared, or 0."""
        if self._is_brief:
            return self._recorded.trained
        seconds = _LONG_RESUME_SECONDS if not has_pins or self._recorded.from_save is not None else _RESUME_SECONDS
        extension = _RELOAD_SECONDS if self._has_new_loader or self._is_edited or self._reads_unpinned else 0.0
        return self._recorded.check_batches(self._reader, expected.since, seconds, extension)

    def _compare_listed_batches(self, expected: Baseline) -> None:
        if self._is_brief:
            return
        reader, resized = self._reader, self._recorded.first_resized_step(self._reader.model.order)
        listed = {step: hashed for step, hashed in expected.steps.items() if step < resized}
        for step in (step for step, hashed in listed.items() if self._differs(reader.step, step, hashed)):
            raise Refused(f"the data set differs: the batch of step {step} is not the one that the run began with")
        for number, hashed in expected.held_out.items():
            if self._differs(reader.held_out, number, hashed):
                raise Refused(f"the held-out set differs: micro-batch {number - 1} is not what the run began with")

    def _judge_gaps(self, expected: Baseline, has_pins: bool, skipped: int) -> None:
        """`skipped` is the last step whose batch could not be compared."""
        recorded, job = self._recorded, self.model.job
        if not (skipped and recorded.has_steps) or recorded.others_are_training:
            return
        too_late = f"step {skipped} could not be loaded in time to compare it"
        if not has_pins:
            if recorded.is_out_of_time:
                _refuse_unless_trusted(job, f"the run has no pins of its data yet, and {too_late}")
            recorded.warn(f"The run's data is pinned from now on. Step {skipped} could not be compared with it.")
        elif self._reader.has_seen_all or skipped <= expected.since or skipped in expected.steps:
            return
        elif self._is_edited and not self._is_brief and (change := self._unpinned_change(expected)):
            raise Refused(f"the data set has {change} now, and {too_late}")
        elif part := _first_difference(self._run_s_parts, self._parts | self._older_parts):
            _refuse_unless_trusted(job, f"the data set runs with a change of {part}, and {too_late}")

    def _unpinned_change(self, expected: Baseline) -> str:
        """What a new `steps` or a new path has changed beyond the place of the run's files, or ""."""
        if (
            not self._run_s_loader.startswith(self._numbers)
            and self._run_s_parts.get(_NUMBERS) != self._parts[_NUMBERS]
        ):
            return "other settings"
        loaded = () if "evaluation" in self._replaced else self._plan.loaded_with_job
        is_the_run_s = [self._watch.plan.names(path) in expected.anchors for path in loaded]
        reads_the_run_s = any(self._watch.plan.names(path) in expected.anchors for path in self._anchors)
        return "" if all(is_the_run_s) and (reads_the_run_s or not self._anchors) else "other files"

    def _differs(self, hash_of: Callable[[int], int], number: int, expected: int) -> bool:
        with suppress(Unreadable):
            return bool(expected) and not self._reader.matches(partial(hash_of, number), expected)
        return False

    def _check_mend(self, expected: Baseline, difference: Refused) -> float:
        """After the job has failed, as on a bad example, the user may change all data that no step has trained on.

        Returns the time of that failure. Only one change is taken, so that a stale copy cannot put the old data back.
        """
        failure = None if isinstance(difference, _CannotBeMended | _Uncompared) else self._recorded.last_failure()
        if not failure or failure.time == expected.mends or not self._may_have_mended(expected, failure):
            raise difference
        if self._recorded.check_batches(self._reader, expected.since, math.inf) > expected.since:
            raise difference
        self._recorded.warn(
            "The data has changed since the run failed, but not the batch of any step so far. The run goes on with "
            "this host's data."
        )
        return failure.time

    def _may_have_mended(self, expected: Baseline, failure: Failed) -> bool:
        """A copy that has the same batches where the job failed has mended nothing, and may be a stale one."""
        # Pins that were set in the middle of the run may themselves be of edited data, until a step has borne them out.
        is_unproven = 0 < expected.since == self._recorded.trained
        if self._is_brief or not (is_unproven or failure.status == JobFailed.status):
            return False
        failed, reader = self._recorded.trained + 1, self._reader
        has_all = expected.steps.get(failed) and sum(map(bool, expected.held_out.values())) == reader.held_out_batches
        if is_unproven or failure.in_doubt or not has_all or self._differs(reader.step, failed, expected.steps[failed]):
            return True
        return any(self._differs(reader.held_out, *known) for known in expected.held_out.items())

    def _take_baseline(self) -> Baseline:
        reader, watch, first = self._reader, self._watch, self._recorded.trained + 1
        steps = self._hash_ahead(reader.step, range(first, min(first + reader.steps_per_epoch, reader.steps + 1)))
        held_out = self._hash_ahead(reader.held_out, range(1, reader.held_out_batches + 1))
        watch.plan = self._plan
        watch.know({})
        soonest_first = self._used, watch.take_used(), watch.all_known()
        files = watch.as_time_allows(chain(*map(watch.pins_of, soonest_first)), reader.now)
        samples, memory = self._samples, self._plan.memory or {}
        return Baseline(self._anchors, files, memory, samples.examples, samples.first_batch, steps, held_out)

    def _hash_ahead(self, hash_of: Callable[..., int], numbers: range) -> dict[int, int]:
        """None, if they would take too long. A batch that does not load, or varies, has the hash 0."""
        reader, hashes, began = self._reader, dict[int, int](), self._reader.now()
        share = _PINNED_SHARE if self._is_pinned_without_loads and not self._used.parts else 1.0
        with reader.within(2 * _AHEAD_SECONDS):
            for number in () if self._is_brief else numbers:
                end = began + share * (_TRIAL_SECONDS + _AHEAD_SECONDS * (len(hashes) + 1) / len(numbers))
                hashes[number] = _or_zero(partial(hash_of, number, end))
                if reader.now() > end:
                    return {}
            # One bad read must not become the record, against which every sound host would be refused.
            return {
                number: hashed * (hashed == _or_zero(partial(hash_of, number))) for number, hashed in hashes.items()
            }


def _refuse_unless_trusted(job: Job, gap: str) -> None:
    if PAST_STEPS not in job.unpinned:
        raise _Uncompared(
            f"This start cannot tell whether the job still gives the steps so far, since {gap}. If it does not, fork "
            f"the run with --init-from. Otherwise {way_on('unpinned', [*job.unpinned, PAST_STEPS])}."
        )


def _first_difference(expected: Mapping[K, object], found: Mapping[K, object]) -> K | None:
    return next((key for key, value in expected.items() if found.get(key, value) != value), None)


def _unmatched(run: Mapping[str, object], here: Mapping[str, object], free: tuple[str, ...] = ()) -> tuple[str, str]:
    """For each side, the first name whose contents the other lacks under any name, or "". None begins with `free`."""

    def first(own: Mapping[str, object], others: set[object]) -> str:
        return min((name for name in own if own[name] not in others and not name.startswith(free)), default="")

    return first(run, set(here.values())), first(here, set(run.values()))


def _or_zero(load: Callable[[], int]) -> int:
    try:
        return load()
    except Unreadable:
        return 0
