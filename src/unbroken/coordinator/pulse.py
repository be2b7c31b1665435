"""An etcd entry that lasts only while a coordinator keeps writing its status to the store.

A directory whose status stands still is either a copy, or has a coordinator that is dead, frozen or cut off from it.
Only beside a copy is the entry renewed. It is kept up by a lease, which adds no revisions to etcd.
"""

import threading
import time
from contextlib import suppress

from unbroken.checkpoint.records.run import status_time
from unbroken.checkpoint.store import Store
from unbroken.comm.etcd import Etcd, EtcdAway

_ROOT = "/unbroken/pulses/"
_LEASE_SECONDS = 3
_WATCH_SECONDS = 2.0 * _LEASE_SECONDS
_POLL_SECONDS = 0.2


def keep(etcd: Etcd, run: str, written: threading.Event) -> None:
    """Starts a thread that renews the entry each time that `written` is set."""

    def renew() -> None:
        lease = 0
        while written.wait():
            written.clear()
            with suppress(EtcdAway):
                if not (lease and etcd.renew(lease)):
                    granted = etcd.grant(_LEASE_SECONDS)
                    etcd.swap(f"{_ROOT}{run}/{granted}", 0, b"", granted)
                    lease = granted

    threading.Thread(target=renew, name="pulse", daemon=True).start()


def is_elsewhere(etcd: Etcd, run: str, store: Store) -> bool:
    """Whether a coordinator keeps writing the run's status, and `store` gets none of it. That takes seconds to show."""

    def leases() -> set[int]:
        names = (entry.key.rpartition("/")[2] for entry in etcd.under(f"{_ROOT}{run}/"))
        return {int(name) for name in names if name.isdecimal() and len(name) < 20 and int(name) < 2**63}

    def watch(lasting: set[int]) -> dict[int, tuple[int, int]]:
        """The `time_to_live` of the leases that last for half of the watch, if the status stands still meanwhile."""
        end = time.monotonic() + _WATCH_SECONDS / 2
        while lasting and time.monotonic() < end:
            time.sleep(_POLL_SECONDS)
            lasting &= leases()
            if status_time(store) != first:
                return {}
        return {lease: etcd.time_to_live(lease) for lease in lasting}

    first = status_time(store)
    halfway = watch(leases())
    # Lasting is no proof of a renewal: etcd prolongs leases by its election timeout, which may be long.
    return any(
        term == halfway[lease][1] and left > max(halfway[lease][0] - _LEASE_SECONDS, 0)
        for lease, (left, term) in watch({*halfway}).items()
    )
