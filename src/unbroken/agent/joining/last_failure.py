"""Whether a starting host shares in a failure that the store records. Otherwise its launch resumes the run.

A host whose command began before the failure belongs to the run that failed. One that began after it is a restart.
"""

import time

from unbroken.checkpoint import catalog
from unbroken.checkpoint.records.run import standing_failure
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged
from unbroken.events import Failed


def shared_failure(store: Store, began: float) -> Failed | None:
    """The failure with which a host must exit whose command `began` at this Unix time, if any."""
    if (status := standing_failure(store)) is None or (failure := status.failure) is None:
        return None
    # A failure that seems to lie ahead shows only that two clocks differ, which must not prevent a restart.
    if began < failure.time <= time.time():
        return failure
    try:  # This host may be alone, and a run without a pipeline reads no shard.
        checkpoint = catalog.newest_checkpoint(store)
        for shard in checkpoint.shards if checkpoint else ():
            if shard.path in failure.message:
                catalog.check_shard(store, shard)
    except Damaged as error:
        return Failed(time.time(), str(error), error.status)
    return None
