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
    key: int
    sample: str
    """The first changed item of `BitsIdentity.examples`."""

    @classmethod
    def of(cls, store: Store, order: DataOrder, run: BitsIdentity, here: BitsIdentity) -> Self | None:
        """None unless such a change is all that differs."""
        changed = [key for key, sample in run.examples.items() if here.examples.get(key, sample) != sample]
        if not changed or any(bits_differences(replace(run, examples={}), here)):
            return None
        last = next((e for e in read_backwards(store, lambda _: None) if isinstance(e, Stepped | Failed)), None)
        if not isinstance(last, Failed) or last.status != JobFailed.status:
            return None
        saved = max(saved_steps(store), default=0)
        used = max([saved, *read_recorded_results(store, saved, lambda _: None).steps]) * order.global_batch
        if any(key >= 0 and order.first_position(key) < used for key in changed):
            return None
        return cls(store, last, changed[0], here.examples[changed[0]])

    def claim(self) -> bool:
        """False if another change came first, so that a host with the old data cannot put it back."""
        return HashList(self.store, "samples").claim_mend(self.failure.time, self.key, int(self.sample, 16))
