"""`unbroken verify`: checks a run's history, checkpoints and worker evidence. The run may be live."""

from collections.abc import Iterator, Mapping, Sequence

from unbroken.agent.init_from.parent import objections
from unbroken.checkpoint import attempts, catalog, ledger
from unbroken.checkpoint.ledger import entries
from unbroken.checkpoint.ledger.changes import Save
from unbroken.checkpoint.manifest import Manifest
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records import in_doubt
from unbroken.checkpoint.records.logs import changed_results, read_evidence, read_steps, retractions
from unbroken.checkpoint.records.old_evidence import first_kept_step
from unbroken.checkpoint.records.run import RunRecord
from unbroken.checkpoint.store import Store, StoreError
from unbroken.errors import Damaged, Refused
from unbroken.events import Evaluated, Event, Failed, Stepped
from unbroken.numerics.data_order import DataOrder
from unbroken.numerics.digests import Digests
from unbroken.observe import history_checks, revisions
from unbroken.observe.checked_tensors import read_checked
from unbroken.observe.evidence_checks import EvidenceCheck
from unbroken.observe.history import comparable_terms, lineage, open_to_the_end
from unbroken.observe.promises import Finding, Promise, Verification
from unbroken.observe.record_checks import damaged_records

_MOST_LISTED = 256


def verify(directory: str, against: str | None = None) -> Verification:
    """`against` is another run to compare with. Raises only if there is no run, or the store is unreachable."""
    try:
        store = open_to_the_end(directory)[0]
        while True:
            before, result = retractions(store), _verify(directory, against)
            if retractions(store) == before:  # Otherwise the history and the checkpoints may not be of one timeline.
                return result
    except Damaged as error:
        return Verification({promise: [f"cannot be checked. {error}"] for promise in Promise})
    except StoreError as error:  # Status 1 would say that a promise was broken.
        raise Refused(f"The run cannot be checked now: {error}") from None


def _verify(directory: str, against: str | None) -> Verification:
    store, run = open_to_the_end(directory)
    other_steps, other_evaluations = _results_of(against) if against is not None else ({}, {})
    saved = catalog.newest_step(store)  # A live run completes its history before it saves.
    # The history is read next: everything that it refers to is then already in the store.
    terms = comparable_terms(store, run)
    events = [event for term in terms for event in term]
    steps = history_checks.first_reports(terms)
    evidence = EvidenceCheck(run, events, steps, evidence_from := first_kept_step(store))
    common = sorted(steps.keys() & other_steps.keys())
    # A report with the very same time is the same report: the other directory is this one, or a copy of it.
    independent = [step for step in common if steps[step].time != other_steps[step].time]
    periods, evaluations = revisions.by_evaluation(store, run, terms), history_checks.evaluations(terms)
    found = [
        *((Promise.EXACT, change) for change in changed_results(store)),
        *history_checks.check_steps(terms, steps, run.first_step, saved),
        *history_checks.check_examples(steps, run.order),
        *revisions.check_evaluations(periods),
        *history_checks.compare_evaluations(periods[-1][0], other_evaluations, str(against)),
        *history_checks.check_layouts(terms, run.layer_states),
        *history_checks.check_no_rollback(terms),
        *evidence.check(revisions.comparable_evidence(store, terms, read_evidence(store))),
    ]
    by_schedule: list[EvidenceCheck] = []
    for records in revisions.evidence_by_schedule(store, terms):
        by_schedule.append(EvidenceCheck(run, events, steps, evidence_from, tuple(by_schedule)))
        found += [one for one in by_schedule[-1].check(records) if one[0] is not Promise.EXACT and one not in found]
    state = ledger.read(store)
    found += [(Promise.EXACT, doubt) for doubt in _doubts(state, events)]
    for step in common:
        if differing := history_checks.differences(steps[step], other_steps[step]):
            found.append((Promise.EXACT, f"step {step} differs from {against}: {differing}"))
    given_up = _given_up_for_room(store, state)
    checkpoints = [step for step in state.saved_steps if step not in given_up]
    found += [(Promise.CHECKPOINTS, problem) for problem in entries.problems(store)]
    if (last := history_checks.last_reported_checkpoint(terms)) > max(checkpoints, default=0):
        found.append((Promise.CHECKPOINTS, f"step {last} was reported as saved, but the ledger lacks its entry"))
    found += [(Promise.CHECKPOINTS, problem) for problem in damaged_records(store, run, state)]
    for save in (*state.checkpoints, *state.set_aside):
        if save.step not in given_up:
            found += _check_checkpoint(store, run, save, evidence.after[save.step], by_schedule)
    checked = {
        Promise.CHECKPOINTS: f"rehashed the saves of steps {checkpoints}" if checkpoints else "no checkpoint yet",
        Promise.REPLICAS: f"{pairs} pairs of hashes compared" if (pairs := evidence.comparisons) else "none to compare",
        Promise.EXACT: f"{len(steps)} steps",
        Promise.MEMBERSHIP: f"{evidence.updates} updates checked against the layout, but not eviction times",
    }
    checked[Promise.CHECKPOINTS] += "".join(f"; step {step} was deleted to make room" for step in given_up)
    if run.origin:
        found += [(Promise.EXACT, problem) for problem in objections(run.origin)]
        checked[Promise.EXACT] += "".join(f", after {origin.describe()}" for origin in reversed(lineage(run)))
        checked[Promise.EXACT] += _skipped_examples(run.origin, run.order)
    if against:
        copied = f" and {shared} merely shared with it" if (shared := len(common) - len(independent)) else ""
        checked[Promise.EXACT] += f", {len(independent)} of them compared with {against}{copied}"
    if evaluations:
        shared = len(history_checks.evaluations(periods[-1][0]).keys() & other_evaluations.keys())
        checked[Promise.EXACT] += f"; {len(evaluations)} evaluations{f', {shared} of them compared' if against else ''}"
    checked[Promise.EXACT] += "".join(f"; {revision.describe()}" for revision in state.revisions if revision.parts)
    findings = {promise: [text for broken, text in found if broken is promise] for promise in Promise}
    return Verification(
        findings, checked, len(steps), evidence.witnessed(), len(independent), evidence_from, evidence.fully_checked()
    )


def _results_of(directory: str) -> tuple[dict[int, Stepped], dict[int, Evaluated]]:
    """A run's steps, and the evaluations that it has made as it does now."""
    store, run = open_to_the_end(directory)
    terms = comparable_terms(store, run)
    latest, _ = revisions.by_evaluation(store, run, terms)[-1]
    return history_checks.first_reports(terms), history_checks.evaluations(latest)


def _given_up_for_room(store: Store, state: ledger.LedgerState) -> list[int]:
    """A store over its quota takes no entry. The snapshot goes first, which tells that from a loss."""
    if store.get(entries.SNAPSHOT, entries.LARGEST) is not None or not state.head.number:
        return []
    return [save.step for save in attempts.deleted_for_room(store, state, store.list("saves"))]


def _skipped_examples(origin: Origin, order: DataOrder) -> str:
    positions = range(origin.position, origin.position + origin.skipped)
    listed = ", ".join(str(order.example(position)) for position in positions[:_MOST_LISTED])
    more = f" and {origin.skipped - _MOST_LISTED} more" if origin.skipped > _MOST_LISTED else ""
    return f"; skipped the examples {listed}{more}" if listed else ""


def _doubts(state: ledger.LedgerState, events: Sequence[Event]) -> list[str]:
    """The findings whose steps are still part of the run."""
    doubts = [f"{in_doubt.without_advice(doubt)} --accept-doubt has kept some of them." for doubt in state.accepted]
    if failure := in_doubt.standing(state):
        return [*doubts, failure.message]
    # In a run of an older format, the user accepted a doubt by deleting its file.
    reached = 0
    for event in events if not doubts else ():
        if isinstance(event, Stepped):
            reached = max(reached, event.step)
        elif isinstance(event, Failed) and event.in_doubt and 0 < event.in_doubt[0] <= reached:
            return [event.message]
    return doubts


def _check_checkpoint(
    store: Store, run: RunRecord, save: Save, witnessed: Mapping[str, Digests], by_schedule: Sequence[EvidenceCheck]
) -> list[Finding]:
    """Reports nothing if a live run deleted the checkpoint meanwhile. `witnessed` has the workers' state hashes."""
    step = save.step
    try:
        manifest = catalog.manifest_of(store, save)
    except Damaged as error:
        problems = [str(error)]
    else:
        reported = [report.hash for report in read_steps(store, range(step, step + 1))]
        reported = [run.origin.hash_in_fork] if run.origin and step == run.first_step else reported
        own = by_schedule[revisions.schedule_of(store, manifest) :][:1] if by_schedule else []
        problems = list(_check_manifest(manifest, witnessed, own, reported))
        for shard in manifest.shards:
            try:
                read_checked(store, shard, run)
            except Damaged as error:
                problems.append(str(error))
    return [(Promise.CHECKPOINTS, text) for text in problems] if problems and catalog.is_kept(store, step) else []


def _check_manifest(
    manifest: Manifest, witnessed: Mapping[str, Digests], of_its_schedule: Sequence[EvidenceCheck], reported: list[str]
) -> Iterator[str]:
    path = manifest.path
    if reported not in ([], [manifest.hash]):  # `check_steps` reports a step that the history lacks.
        yield f"{path} does not have the hash that the history gives for step {manifest.step}"
    for name, digests in witnessed.items():
        saved = manifest.layer_states.get(name)
        is_alike = saved and digests in (saved, Digests(saved.weights, ""))  # See `comparable_evidence`.
        if not (saved and is_alike) or any(check.contradicts(manifest.step, name, saved) for check in of_its_schedule):
            yield f"layer state {name} in {path} is not what the workers had after step {manifest.step}"
