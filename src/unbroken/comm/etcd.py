"""A small client of etcd's JSON gateway.

A request goes to the member that last answered. If that is slow, it goes to all the others too, and the first answer
counts. Only a compare-and-swap, which must not happen twice, goes to one member after the other.
"""

import queue
import socket
import threading
from dataclasses import dataclass
from functools import partial
from typing import Annotated, Any, TypeVar

import msgspec

from unbroken.comm.etcd_member import Denied, Full, Member
from unbroken.comm.system import REAL_SYSTEM

_NOT_FOUND = 5  # gRPC's code
_NO_SUCH_REVISION = 2**63 - 1
_HEDGE_SECONDS = 0.1
"""The delay before the other members are asked, and between two requests to a member that fails."""
_Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
"""Anyone on the path can forge an answer, and its numbers travel on in messages that hold 64 bits."""


class EtcdAway(Exception):
    """No member did what was asked. A change that raised this may still have happened."""


class EtcdDenies(EtcdAway):
    """Every member rejected the credentials. A run that is already training treats this like any other outage."""


@dataclass(frozen=True)
class Entry:
    key: str
    value: bytes
    revision: int  # of the key's last change


# The gateway leaves out fields that are zero, false or empty. The header is what tells an answer from junk.
class _ResponseHeader(msgspec.Struct):
    cluster_id: str


class _Pair(msgspec.Struct):
    key: bytes
    mod_revision: _Count
    value: bytes = b""


class _Range(msgspec.Struct):
    header: _ResponseHeader
    kvs: list[_Pair] = []
    count: _Count = 0


class _Transaction(msgspec.Struct):
    header: _ResponseHeader
    succeeded: bool = False


class _Lease(msgspec.Struct):
    header: _ResponseHeader
    id: _Count = msgspec.field(name="ID")
    seconds: int = msgspec.field(name="TTL", default=0)


class _Renewal(msgspec.Struct):
    result: _Lease


class _Revocation(msgspec.Struct):
    header: _ResponseHeader | None = None
    code: int = 0

    def __post_init__(self) -> None:
        if self.header is None and self.code != _NOT_FOUND:
            raise ValueError("the lease was not revoked")


class _Status(msgspec.Struct):
    header: _ResponseHeader
    version: str


Answer = TypeVar("Answer")


def plain_endpoints(endpoints: str) -> str:
    """`--etcd` without the `http://` and the last slash with which etcd's own tools may write a member."""
    return ",".join(member.strip().removeprefix("http://").removesuffix("/") for member in endpoints.split(","))


class Etcd:
    """Safe to share between threads and across a fork, since no two requests use a connection at once."""

    def __init__(self, endpoints: str, timeout: float = 1.0, token: str = "") -> None:
        """`token` is the run's, which a member whose address begins with `token://` demands."""
        self.endpoints = endpoints
        self._members = [Member(endpoint.strip(), token) for endpoint in endpoints.split(",")]
        self._timeout = timeout
        self._first = 0

    @property
    def logins(self) -> tuple[str, ...]:
        """Secret. With these, another process of this host need not log in."""
        return tuple(member.login for member in self._members)

    @logins.setter
    def logins(self, logins: tuple[str, ...]) -> None:
        for member, login in zip(self._members, logins, strict=False):
            member.login = login

    def has_member_of(self, endpoints: str) -> bool:
        """Whether another host's --etcd names a member as this one's does."""
        return not set(plain_endpoints(endpoints).split(",")).isdisjoint(plain_endpoints(self.endpoints).split(","))

    def get(self, key: str) -> Entry | None:
        entries = self._range({"key": key.encode()})
        return entries[0] if entries else None

    def under(self, prefix: str) -> list[Entry]:
        """Every entry whose key starts with `prefix`, in key order."""
        # No UTF-8 text holds the byte 0xff. etcd refuses an empty key.
        return self._range({"key": prefix.encode() or b"\0", "range_end": prefix.encode() + b"\xff"})

    def count(self, prefix: str) -> int:
        """How many entries are `under` the prefix."""
        request = {"key": prefix.encode(), "range_end": prefix.encode() + b"\xff", "count_only": True}
        return self._ask("kv/range", request, _Range).count

    def swap(self, key: str, revision: int, value: bytes, lease: int | None = 0) -> bool:
        """Put the value if the key is at `revision` (0: absent). False means that this call changed nothing.

        A lease that has expired is an EtcdAway. With None, the key keeps the lease that it has.
        """
        lease_field = {"ignore_lease": True} if lease is None else {"lease": str(lease)}
        request = {
            "compare": [{"key": key.encode(), "target": "MOD", "mod_revision": str(revision)}],
            "success": [{"request_put": {"key": key.encode(), "value": value, **lease_field}}],
        }
        answer, repeated = self._ask_in_turn("kv/txn", request, _Transaction)
        if repeated and not answer.succeeded:
            raise EtcdAway(f"etcd lost its answer to a change of {key}. Read the key to see who holds it.")
        return answer.succeeded

    def check_writable(self, key: str) -> None:
        """Raises `EtcdAway` if `key` could not be changed now, as in an etcd that is full. It changes nothing."""
        self.swap(key, _NO_SUCH_REVISION, b"")

    def delete(self, key: str) -> None:
        self._ask_in_turn("kv/deleterange", {"key": key.encode()}, _Range)

    def grant(self, seconds: int) -> int:
        return self._ask("lease/grant", {"TTL": str(seconds)}, _Lease).id

    def renew(self, lease: int) -> bool:
        """False if the lease has expired, or etcd never knew it."""
        return self._ask("lease/keepalive", {"ID": str(lease)}, _Renewal).result.seconds > 0

    def revoke(self, lease: int) -> None:
        self._ask("lease/revoke", {"ID": str(lease)}, _Revocation)

    def version(self) -> str:
        return self._ask("maintenance/status", {}, _Status).version

    def local_address(self) -> str:
        """This machine's IPv4 address on the route to etcd."""
        problems = []
        for member in self._members:
            try:
                # Connecting a datagram socket picks a route and sends nothing.
                with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
                    probe.connect(member.address)
                    return str(probe.getsockname()[0])
            except OSError as error:
                problems.append(f"{member}: {error}")
        raise EtcdAway(f"There is no route to etcd ({'; '.join(problems)}). Check --etcd.")

    def _range(self, request: dict[str, Any]) -> list[Entry]:
        pairs = self._ask("kv/range", request, _Range).kvs
        return [Entry(pair.key.decode(errors="replace"), pair.value, pair.mod_revision) for pair in pairs]

    def _ask(self, path: str, request: dict[str, Any], kind: type[Answer]) -> Answer:
        """Asks all members, so that an unreachable one causes no delay. Until it times out, failures are retried."""
        if len(self._members) == 1:
            return self._ask_in_turn(path, request, kind)[0]
        body, first, over = msgspec.json.encode(request), self._first, threading.Event()
        outcomes: queue.SimpleQueue[tuple[int, Answer | Exception]] = queue.SimpleQueue()

        def keep_asking(index: int) -> None:
            pause = 0.0 if index == first else _HEDGE_SECONDS
            while not over.wait(pause):
                try:
                    return outcomes.put((index, self._ask_one(index, path, body, kind)))
                except Exception as error:
                    outcomes.put((index, error))
                pause = _HEDGE_SECONDS
            return None

        problems: dict[int, Exception] = {}
        try:
            for index in range(len(self._members)):
                REAL_SYSTEM.start("etcd", partial(keep_asking, index))
            while len(problems) < len(self._members):
                index, outcome = outcomes.get()
                if not isinstance(outcome, Exception):
                    self._first = index
                    return outcome
                problems[index] = outcome
        except RuntimeError as error:
            raise EtcdAway(f"Cannot ask etcd ({error}): check this host's limits on threads and memory.") from None
        finally:
            over.set()
        raise self._away(problems)

    def _ask_in_turn(self, path: str, request: dict[str, Any], kind: type[Answer]) -> tuple[Answer, bool]:
        """The answer, and whether a member that failed may have acted on the request too."""
        body = msgspec.json.encode(request)
        first, repeated, problems = self._first, False, dict[int, Exception]()
        for offset in range(len(self._members)):
            index = (first + offset) % len(self._members)
            try:
                answer = self._ask_one(index, path, body, kind)
            except Exception as error:  # Junk can make `http.client` raise nearly anything.
                repeated |= not isinstance(error, ConnectionRefusedError | socket.gaierror)
                problems[index] = error
            else:
                if offset:
                    self._first = index
                return answer, repeated
        raise self._away(problems)

    def _ask_one(self, index: int, path: str, body: bytes, kind: type[Answer]) -> Answer:
        answer = self._members[index].post(path, body, self._timeout)
        try:
            # Not strict, because the gateway writes 64-bit numbers as strings.
            return msgspec.json.decode(answer, type=kind, strict=False)
        except (msgspec.DecodeError, RecursionError):
            raise ValueError(answer[:200].decode(errors="replace")) from None

    def _away(self, problems: dict[int, Exception]) -> EtcdAway:
        if all(isinstance(error, Denied) for error in problems.values()):
            return EtcdDenies(f"Cannot use etcd at {self._members[0]}: {problems[0]}.")
        if any(isinstance(error, Full) for error in problems.values()):
            remedy = "compact and defragment it, and then run `etcdctl alarm disarm`"
            return EtcdAway(f"etcd at {self._members[0]} is full, and refuses all writes: {remedy}.")
        said = "; ".join(f"{self._members[index]}: {str(error)[:200]!r}" for index, error in problems.items())
        return EtcdAway(f"etcd does not answer ({said}): start it, or check --etcd, which needs https:// for TLS.")
