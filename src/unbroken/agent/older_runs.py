"""Decides whether a run that began with revision 1 of the arithmetic may go on under the present one.

Each difference between the two is covered in one of three ways:

- The job's fingerprint differs, so `register_run` refuses the job. That goes for an optimizer's state that revision 1
  did not save, the name and the groups that `optimizer` gets for a weight, and a Hugging Face model's head and mask.
- `_doubts` finds something in the job of which no fingerprint would tell.
- The workers stop before the first step in which the difference matters (device/older_bits.py).
"""

from collections.abc import Iterator

from msgspec.structs import replace

from unbroken.checkpoint.records.run import read_run
from unbroken.checkpoint.store import Store
from unbroken.device.arithmetic import REVISION, describe_older_run
from unbroken.errors import Refused
from unbroken.preflight.fingerprint import PreflightResult


def guarded(preflight: PreflightResult, store: Store, directory: str) -> PreflightResult:
    """`preflight` for the run in the store, if any. Refuses an older run whose bits could change unnoticed."""
    run = read_run(store)
    if run is None or run.job.revision >= REVISION:
        return preflight
    for doubt in _doubts(preflight):
        raise Refused(describe_older_run(directory, doubt))
    return replace(preflight, older_run=directory)


def _doubts(preflight: PreflightResult) -> Iterator[str]:
    for parameter in preflight.profile.sparse_dims:
        yield f"the sparse gradient of {parameter} used to be made dense"
    if any("lr_scheduler" in name for name in preflight.job.settings):
        yield "its lr_scheduler used to get the parameter groups of one layer, and not those of the whole model"
