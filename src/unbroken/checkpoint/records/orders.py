"""The orders of `unbroken save`, `stop` and `drain`: signed files in the store, which only the coordinator reads.

An order stands until its file is deleted, so a coordinator that takes over finds it too. The answer is in the status.
The folder and the key both follow from the launch's id, so no order acts on a later launch.
"""

import hmac
from contextlib import suppress
from typing import Literal

import msgspec

from unbroken.checkpoint import ledger
from unbroken.checkpoint.store import Store
from unbroken.comm.settings import Credentials
from unbroken.comm.sockets import Keys
from unbroken.errors import Damaged

_FOLDER, _LARGEST = "orders", 1 << 20

OrderKind = Literal["save", "stop", "drain"]


class Order(msgspec.Struct, frozen=True):
    kind: OrderKind
    hosts: tuple[str, ...] = ()
    """The agents to drain. A host that restarts has a new name, so it is not drained again."""
    step: int = 0
    """The highest that the status showed. A coordinator on the other side of a split may never have heard of it."""


class Answer(msgspec.Struct, frozen=True, omit_defaults=True):
    """A coordinator has read an order."""

    is_refused: bool = False
    """Its signature is wrong."""
    step: int = 0
    """The step that the order owes."""
    is_unsure: bool = False
    """Whether the run may have made later steps, on hosts that this coordinator cannot reach."""
    held: int | None = None
    """The step whose whole state the run holds, or 0. None in a recovery, and while it trains on the order's hosts."""
    left: tuple[str, ...] = ()
    """Those of the order's hosts that have said that they are exiting, and have no worker left."""


def order_key(credentials: Credentials) -> bytes:
    """Lets its holder give orders to one launch, and do nothing else."""
    return Keys(credentials.token, credentials.run).sign(b"orders " + credentials.launch.encode())


class OrderBox:
    """The orders to one launch, by name."""

    def __init__(self, store: Store, launch: str, key: bytes) -> None:
        self._store, self._folder, self._key = store, f"{_FOLDER}/{launch}/", key
        self._known: dict[str, Order | None] = {}

    def place(self, name: str, order: Order) -> None:
        """Also deletes the orders to earlier launches."""
        others = [path for path in self._store.list(_FOLDER) if not path.startswith(self._folder)]
        current = ledger.read(self._store).launch if others else None  # After the listing, so it has no later launch.
        for path in others:
            if not (current and path.startswith(f"{_FOLDER}/{current.id}/")):
                self._store.delete(path)
        self._store.put(self._folder + name, self._seal(name, msgspec.json.encode(order)))

    def withdraw(self, name: str) -> None:
        self._store.delete(self._folder + name)

    def read(self) -> dict[str, Order | None]:
        """None stands for a file without the right signature. This takes one request, unless a file is new."""
        names = [path.removeprefix(self._folder) for path in self._store.list(self._folder.rstrip("/"))]
        self._known = {name: self._known.get(name) or self._read(name) for name in names}
        return self._known

    def _read(self, name: str) -> Order | None:
        with suppress(Damaged, msgspec.DecodeError):
            sealed = self._store.get(self._folder + name, _LARGEST) or b""
            body = sealed.partition(b"\n")[2]
            if hmac.compare_digest(sealed, self._seal(name, body)):
                return msgspec.json.decode(body, type=Order)
        return None

    def _seal(self, name: str, body: bytes) -> bytes:
        signature = hmac.digest(self._key, name.encode() + b"\n" + body, "sha256")
        return signature.hex().encode() + b"\n" + body
