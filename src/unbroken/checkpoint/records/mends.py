"""After a job has failed, as on a bad example, the user may mend examples that the run's fingerprint has sampled."""

from dataclasses import dataclass
from typing import Self

from msgspec.structs import replace

from unbroken.checkpoint.catalog import saved_steps
from unbroken.checkpoint.records.fingerprints import HashList
from unbroken.checkpoint.records.logs import read_backwards, read_recorded_results
from unbroken.checkpoint.store import Store
from unbroken.errors import JobFailed
from unbroken.events import Failed, Stepped
from unbroken.numerics.data_order import DataOrder
from unbroken.preflight.fingerprint import BitsIdentity, bits_differences


@dataclass(frozen=True)
class Mend:
    """A change of sampled examples that no step has used. The check of the batches must accept it too."""

    store: Store
    failure: Failed
    changed: dict[int, str]
    examples: dict[int, str]
    """What takes the place of the run's `BitsIdentity.examples`."""

    @classmethod
    def of(cls, store: Store, order: DataOrder, run: BitsIdentity, here: BitsIdentity) -> Self | None:
        """None unless such a change is all that differs, or this host had no time for the failed step's samples."""
        changed = {key: here.examples[key] for key, was in run.examples.items() if here.examples.get(key, was) != was}
        if (not changed and run.examples.keys() <= here.examples.keys()) or not (failure := _failure(store)):
            return None
        if any(bits_differences(replace(run, examples={}), here)):
            return None
        saved = max(saved_steps(store), default=0)
        trained = max([saved, *read_recorded_results(store, saved, lambda _: None).steps])
        steps = {key: order.first_position(key) // order.global_batch + 1 for key in run.examples if key >= 0}
        if not changed:
            kept = {k: was for k, was in run.examples.items() if k in here.examples or steps.get(k) != trained + 1}
            return cls(store, failure, changed, kept) if kept != run.examples else None
        first = min((steps[key] for key in changed if key >= 0), default=trained + 1)
        # A copy with the same batch for the failed step has mended nothing. The list, if there is one, shows that.
        is_mend = first == trained + 1 or (first > trained and len(HashList(store, "steps").read()) >= first)
        return cls(store, failure, changed, here.examples) if is_mend else None

    def claim(self) -> bool:
        """False if another change came first, so that a host with the old data cannot put it back."""
        key, sample = next(iter(self.changed.items()), (0, ""))
        return not sample or HashList(self.store, "samples").claim_mend(self.failure.time, key, int(sample, 16))


def _failure(store: Store) -> Failed | None:
    """The job's failure, if there has been no step since."""
    last = next((e for e in read_backwards(store, lambda _: None) if isinstance(e, Stepped | Failed)), None)
    return last if isinstance(last, Failed) and last.status == JobFailed.status else None
