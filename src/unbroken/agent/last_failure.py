"""What a starting host does about a failure that the store records: it shares in it, or it resumes the run.

A host that was launched before the failure belongs to the run that failed. One that was launched after it is a restart.
"""

import time
from contextlib import suppress

from unbroken.checkpoint import catalog
from unbroken.checkpoint.records.run import forget_failure, standing_failure
from unbroken.checkpoint.store import Store, StoreError
from unbroken.errors import Damaged
from unbroken.events import Failed


def shared_failure(store: Store, launched: float) -> Failed | None:
    """The failure with which a host must exit that was `launched` at this Unix time, if any."""
    if (status := standing_failure(store)) is None or (failure := status.failure) is None:
        return None
    # A failure that seems to lie ahead shows only that two clocks differ, which must not prevent a restart.
    if launched < failure.time <= time.time():
        return failure
    try:  # This host may be alone, and a run without a pipeline reads no shard.
        checkpoint = catalog.newest_checkpoint(store)
        for shard in checkpoint.shards if checkpoint else ():
            if shard.path in failure.message:
                catalog.check_shard(store, shard)
    except Damaged as error:
        return Failed(time.time(), str(error), error.status)
    return None


def resume_after_failure(store: Store) -> Failed | None:
    """Makes the recorded failure a thing of the past. Returns it, since a host that cannot write has to ignore it."""
    status = standing_failure(store)
    with suppress(StoreError):
        forget_failure(store)
    return status.failure if status else None
