"""`TokenShards` and `Mixture` are data sets for a job. See docs/data.md.

`patterns` finds the shards, and `flat_tokens` and `token_types` check them. `turns` has a mixture's order, and
`sources` takes that over into a fork.

The rest pins a job's data by its contents, so that no step counts on other data than the run's.
Start at watch.py.

pins       what a pin is, and how a step's pins compare with the run's
watch      `DataWatch`, which gives the pins of all that a process has loaded since its last vote
lone_watch the same for `unbroken reference`, which compares its pins itself
example_pins pins each example that the data set returns, by its `example_hashes`, until `collate_writes` into it
finder     which files the loads have used. It builds on `mappings` (the touched pages), `unseen_reads` and
           `accesses` (reads in C), `writes` (caches) and `data_paths` (which files can be data at all)
hashing    hashes those files, or only the used blocks of a mapped one, unless they are known not to have changed
names      gives a file the same name on every host, wherever its copy lies
memory     hashes the data that `job()` has read into memory or generated
job_reads  hashes the files that `job()` has read
pass_files finds the files that the layers and the loss read
unpinned   refuses data from a server, or that `collate_reads` finds. `modules` tells whether their code has changed
audit      Python's events about files, for all of these

checkpoint/records/pins.py stores the pins. journal/pinned-data.md has the reasons for this design.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from unbroken.data.mixture import Mixture
    from unbroken.data.token_shards import TokenShards

__all__ = ["Mixture", "TokenShards"]
_MODULES = {"Mixture": "mixture", "TokenShards": "token_shards"}


def __getattr__(name: str) -> object:
    """The two need PyTorch, which a coordinator must not import."""
    if name not in _MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULES[name]}"), name)
