"""What `verify` must allow for in a run whose future a resume has changed."""

import math
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise

from msgspec.structs import replace

from unbroken.checkpoint import ledger
from unbroken.checkpoint.manifest import Manifest, attempt_of
from unbroken.checkpoint.records.logs import Evidence, count_terms, read_evidence
from unbroken.checkpoint.records.run import RunRecord
from unbroken.checkpoint.records.texts import first_future
from unbroken.checkpoint.store import Store
from unbroken.events import Restored, Started
from unbroken.numerics.data_order import HeldOut
from unbroken.numerics.digests import Digests
from unbroken.observe import history_checks
from unbroken.observe.history_checks import Term
from unbroken.observe.promises import Finding


def by_evaluation(store: Store, run: RunRecord, terms: Sequence[Term]) -> list[tuple[Sequence[Term], HeldOut | None]]:
    """Splits the terms wherever the evaluation has changed."""
    revisions = ledger.read(store).revisions_of("evaluation")
    first = first_future(store) if revisions else None
    held_out = [first.held_out if first else run.job.held_out, *(one.future.held_out for one in revisions)]
    cuts = [0, *(count_terms(store, one.before) for one in revisions), len(terms)]
    return [(terms[start:end], one) for (start, end), one in zip(pairwise(cuts), held_out, strict=True)]


def check_evaluations(periods: Sequence[tuple[Sequence[Term], HeldOut | None]]) -> Iterator[Finding]:
    """Takes those of `by_evaluation`."""
    for index, (own, held_out) in enumerate(periods):
        later = [term for terms, _ in periods[index + 1 :] for term in terms]
        yield from history_checks.check_evaluations(own, held_out, later)


def comparable_evidence(store: Store, terms: Sequence[Term], evidence: Iterable[Evidence]) -> Iterator[Evidence]:
    """A step that two schedulers have trained leaves the same weights, but not the same state. Its hash becomes ""."""
    repeated = _repeated_steps(store, terms)

    def after(step: int, states: dict[str, Digests]) -> dict[str, Digests]:
        is_repeated = any(step in steps for steps in repeated)
        return {name: Digests(digests.weights, "") for name, digests in states.items()} if is_repeated else states

    for one in evidence:
        yield (
            replace(one, before=after(one.step - 1, one.before), after=after(one.step, one.after)) if repeated else one
        )


def evidence_by_schedule(store: Store, terms: Sequence[Term]) -> Iterator[Iterator[Evidence]]:
    """One schedule's states must agree in full. Yields nothing if `comparable_evidence` hides no hash."""
    if _repeated_steps(store, terms):
        cuts = [0, *(one.before for one in ledger.read(store).revisions_of("lr_scheduler")), math.inf]
        for start, end in pairwise(cuts):
            yield (one for one in read_evidence(store) if start <= one.generation < end)


def schedule_of(store: Store, manifest: Manifest) -> int:
    """The place in `evidence_by_schedule` of the workers that wrote this checkpoint."""
    attempts = filter(None, (attempt_of(shard.path) for shard in manifest.shards))
    generation = max((seq.generation for _, seq in attempts), default=0)
    return sum(one.before <= generation for one in ledger.read(store).revisions_of("lr_scheduler"))


def _repeated_steps(store: Store, terms: Sequence[Term]) -> list[range]:
    repeated = []
    for revision in ledger.read(store).revisions_of("lr_scheduler"):
        later = [event for term in terms[count_terms(store, revision.before) :] for event in term]
        starts = [e.from_step if isinstance(e, Started) else e.step for e in later if isinstance(e, Started | Restored)]
        if (start := min(starts, default=revision.step)) < revision.step:
            repeated.append(range(start, revision.step + 1))
    return repeated
