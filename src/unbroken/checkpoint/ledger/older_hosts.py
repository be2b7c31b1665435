"""Protects a converted run's checkpoints from a host that was frozen or cut off during the conversion, and wakes.

Such a host knows no ledger, so nothing fences it, and its clean-up would prune the checkpoints that the ledger names.

- Format 2 neither commits nor deletes while a finding stands, so it is given one. A clean-up that has begun already
  is ended by a barrier, as below.
- Format 1 looks at nothing first. It deletes old files named `manifest.json`, and then all other files that it does not
  want, in the order of their paths. So the ledger names manifests at other paths, and the first of those other files
  is a *barrier*: its name has a character that format 1 refuses as unprintable, which ends that clean-up.
"""

from itertools import chain, count

import msgspec
from msgspec.structs import replace

from unbroken.checkpoint.ledger.changes import Save
from unbroken.checkpoint.ledger.state import LedgerState
from unbroken.checkpoint.manifest import LARGEST_MANIFEST, folder
from unbroken.checkpoint.store import Store
from unbroken.errors import Refused
from unbroken.events import Failed
from unbroken.numerics.digests import digest

FINDING = Failed(0.0, "A later version of Unbroken has converted this run. Upgrade this host.", Refused.status, (0, 0))
"""A finding about step 0 of timeline 0 stands on every timeline, and no real finding names that step."""

BARRIERS = tuple(f"saves/step-{step:018}/0-0-upgrade\N{NO-BREAK SPACE}this-host" for step in (1, 2))
"""Format 1 takes them for shards of dead attempts. There are two, since it spares all files of a step that it keeps."""

FORMAT_2_BARRIER = f"{folder(1)}/!upgrade\N{NARROW NO-BREAK SPACE}this-host"
"""Format 2 ignores those two, and accepts their space."""


def stop_coordinators(store: Store, stored_format: int) -> None:
    """Call this before the run's first ledger entry."""
    for barrier in {1: BARRIERS, 2: (FORMAT_2_BARRIER,)}.get(stored_format, ()):
        store.create(barrier, b"")
    data = msgspec.json.encode(FINDING)
    for path in chain(["in-doubt.json"], (f"in-doubt.0.{version}.json" for version in count(1))):
        if store.create(path, data) or store.get(path, LARGEST_MANIFEST) == data:
            return


def secure_manifests(store: Store, state: LedgerState) -> LedgerState:
    """Returns the state for the first entry. Its manifests are durable, and out of an older host's reach."""
    if state.hides_manifests or store.get(FORMAT_2_BARRIER) is not None:
        checkpoints = tuple(_with_a_copy(store, save) for save in state.checkpoints)
        set_aside = tuple(_with_a_copy(store, save) for save in state.set_aside)
        return replace(state, checkpoints=checkpoints, set_aside=set_aside, hides_manifests=True)
    for save in state.checkpoints[-1:]:  # In an older format, the newest manifest counted even before it was durable.
        if save.checksum and (data := store.get(save.manifest, LARGEST_MANIFEST)):
            store.create(save.manifest, data)
    return state


def _with_a_copy(store: Store, save: Save) -> Save:
    """A manifest that is missing or damaged keeps its path, where the user may put it back."""
    data = store.get(save.manifest, LARGEST_MANIFEST) if save.checksum else None
    if data is None:
        return save
    copy = f"{folder(save.step)}/{digest(data)[:16]}-manifest.json"
    store.create(copy, data)
    return replace(save, manifest=copy)
