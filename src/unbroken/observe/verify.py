"""`unbroken verify`: judges a run by its files and by its workers' own evidence. The run may be live."""

from collections.abc import Iterator, Mapping

import safetensors

from unbroken.errors import Damaged
from unbroken.events import Stepped
from unbroken.exact.digests import Digests, digest
from unbroken.observe import history_checks
from unbroken.observe.evidence_checks import EvidenceCheck
from unbroken.observe.history import open_run
from unbroken.observe.promises import Finding, Promise, Verification
from unbroken.saves import catalogue, doubt
from unbroken.saves.logs import read_evidence, read_reigns, read_steps
from unbroken.saves.manifest import Manifest, damaged, manifest_path
from unbroken.saves.record import RunRecord
from unbroken.saves.store import Store
from unbroken.wire.messages import Shard

__all__ = ["Promise", "Verification", "verify"]


def verify(directory: str, against: str | None = None) -> Verification:
    """Raises only if there is no run to judge, or the store is away."""
    try:
        return _judge(directory, against)
    except Damaged as error:
        return Verification({promise: [f"cannot be checked. {error}"] for promise in Promise})


def _judge(directory: str, against: str | None) -> Verification:
    store, run = open_run(directory)
    theirs = doubt.without_retracted(read_reigns(open_run(against)[0])) if against is not None else []
    others, evaluated = history_checks.first_reports(theirs), history_checks.evaluations(theirs)
    # The history is read first: in a live run, all that it speaks of is in the store by then.
    recorded = read_reigns(store)
    reigns, events = doubt.without_retracted(recorded), [event for reign in recorded for event in reign]
    steps = history_checks.first_reports(reigns)
    evidence = EvidenceCheck(run, events, steps)
    common = sorted(steps.keys() & others.keys())
    found = [
        *history_checks.check_steps(reigns, steps),
        *history_checks.check_examples(steps, run.job.order),
        *history_checks.check_evaluations(reigns, max(steps, default=0), run.job.held_out),
        *history_checks.compare_evaluations(reigns, evaluated, str(against)),
        *history_checks.check_layouts(reigns, run.parts),
        *history_checks.check_no_way_back(reigns),
        *evidence.check(doubt.standing_evidence(read_evidence(store), events)),
    ]
    if failure := doubt.marked(store) or doubt.standing_doubt(events):
        found.append((Promise.EXACT, failure.message))
    for step in common:
        if differing := history_checks.differences(steps[step], others[step]):
            found.append((Promise.EXACT, f"step {step} differs from {against}: {differing}"))
    saves = catalogue.saved_steps(store)
    found += _check_none_lost(history_checks.last_reported_save(reigns), saves)
    for step in saves:
        found += _check_save(store, run, step, evidence.after[step])
    checked = {
        Promise.SAVES: f"every tensor of the saves of steps {saves} hashed again" if saves else "no save yet",
        Promise.REPLICAS: f"{pairs} pairs of hashes compared" if (pairs := evidence.comparisons) else "none to compare",
        Promise.EXACT: f"{len(steps)} steps" + (f", {len(common)} of them compared with {against}" if against else ""),
        Promise.MEMBERS: f"{evidence.updates} updates checked against the layout and the step before (not the timing)",
    }
    if ours := history_checks.evaluations(reigns):
        compared = f", {len(ours.keys() & evaluated.keys())} of them compared" if against else ""
        checked[Promise.EXACT] += f"; {len(ours)} evaluations{compared}"
    findings = {promise: [text for broken, text in found if broken is promise] for promise in Promise}
    return Verification(findings, checked, len(steps), evidence.witnessed(), len(common))


def _check_none_lost(reported: int, saves: list[int]) -> Iterator[Finding]:
    if reported > max(saves, default=0):
        yield Promise.SAVES, f"step {reported} was reported as saved, but {manifest_path(reported)} is missing"


def _check_save(store: Store, run: RunRecord, step: int, witnessed: Mapping[str, Digests]) -> list[Finding]:
    try:
        manifest = catalogue.read_manifest(store, step)
    except Damaged as error:
        problems = [str(error)]
    else:
        problems = list(_check_manifest(manifest, run, witnessed, read_steps(store, range(step, step + 1))))
        for shard in manifest.shards:
            try:
                _hash_again(store, shard)
            except Damaged as error:
                problems.append(str(error))
    return [(Promise.SAVES, text) for text in problems] if problems and catalogue.still_counts(store, step) else []


def _check_manifest(
    manifest: Manifest, run: RunRecord, witnessed: Mapping[str, Digests], reports: list[Stepped]
) -> Iterator[str]:
    path = manifest_path(manifest.step)
    if manifest.parts.keys() != set(run.parts):
        yield f"{path} does not list the parts of this model"
    if [report.hash for report in reports] != [manifest.hash]:
        yield f"{path} does not have the hash that the history gives for step {manifest.step}"
    for part in (part for part, digests in witnessed.items() if manifest.parts.get(part) != digests):
        yield f"{path} has another state of part {part} than the workers had after step {manifest.step}"


def _hash_again(store: Store, shard: Shard) -> None:
    try:
        tensors = safetensors.deserialize(catalogue.read_shard(store, shard))
    except safetensors.SafetensorError:
        raise damaged(shard.path, "is not a safetensors file") from None
    listed = {name: hashed for named in shard.tensors.values() for name, hashed in named.items()}
    if {name: digest(tensor["data"]) for name, tensor in tensors} != listed:
        raise damaged(shard.path, "does not hold the tensors that the replicas agreed on")
