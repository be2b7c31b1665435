"""A store under a prefix of an S3 bucket, set up by the usual AWS_* variables."""

import math
import re
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext
from datetime import timedelta
from typing import TYPE_CHECKING

import obstore.store
from obstore.exceptions import AlreadyExistsError, BaseError, NotModifiedError

from unbroken.checkpoint.store import s3_variables
from unbroken.checkpoint.store.base import (
    OWNER_BYTES,
    Data,
    Denied,
    NoRoom,
    OverQuota,
    Owner,
    StoreError,
    check_exact_size,
    check_size,
    folder_parts,
    path_parts,
    read_in,
)
from unbroken.checkpoint.store.owner_check import OwnerCheck
from unbroken.checkpoint.store.refusals import Refusals
from unbroken.checkpoint.store.sending import progress_of_sending
from unbroken.comm.optional_work import note_progress
from unbroken.errors import Refused

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ObjectMeta, PutMode
    from obstore.store import ClientConfig

_SILENCE_SECONDS = 10
_PROBE_SECONDS = 0.5  # The timeout of the read that tells a full server from an unreachable one.
# A server says nothing until an upload ends, so the timeout grows by _SILENCE_SECONDS for every this many bytes.
_BYTES_PER_SILENCE = 8 << 20
# All writers upload their shards at once, so even a small one may queue for long. It gets at least so many silences.
# A request that really hangs is repeated long before that, by timeouts.py.
_SHARD_SILENCES = 16
_CHUNK_BYTES, _PAGE_KEYS = 64 << 10, 1000
_WATCHED_BYTES = 256 << 10  # A smaller upload ends within its time limit on any link that a run can use.
_MAX_PATIENCE = 16  # Timeouts double when one has struck, up to this factor.
_DENIALS = (
    *("AccessDenied", "AllAccessDisabled", "InvalidAccessKeyId", "SignatureDoesNotMatch"),
    *("ExpiredToken", "InvalidToken", "NoSuchBucket", "NoSuchKey", "InvalidObjectState", "InvalidRange"),
)
# S3 takes 5 GiB in one request. Smaller objects go in one, since a killed multipart upload leaves orphaned parts.
_MULTIPART_ABOVE = 4 << 30
_MIN_PART_BYTES, _MAX_PARTS = 5 << 20, 10_000  # The limits that S3 sets for a multipart upload.
_FALSE_MISMATCHES = 3  # A server that wrongly fails so many comparisons of ETags in a row cannot make them.
_SEGMENT = re.compile(r"(.+)-\d+\.jsonl")  # A part of a log (records/logs.py), after that log's name.


class S3Store:
    """Implements `Store` with obstore. `create` relies on S3's conditional writes."""

    def __init__(self, location: str, silence_seconds: float = _SILENCE_SECONDS, owner: Owner | None = None) -> None:
        self._location = location.rstrip("/")
        self._bucket, _, self._prefix = self._location.removeprefix("s3://").partition("/")
        odd_prefix = self._prefix and {"", ".", ".."} & set(self._prefix.split("/"))
        if odd_prefix or not re.fullmatch(r"[\w.-]+", self._bucket):
            raise Refused("An S3 location looks like s3://bucket/prefix. Keys go in the AWS_* variables.")
        s3_variables.check_variables()
        self._authorities = s3_variables.trusted_authorities()
        self._port = s3_variables.server_port()
        self._silence_seconds, self._owner = silence_seconds, owner
        self._owner_check = OwnerCheck(self._check_owner)
        self._patience, self._late_size = 1, 0
        """The factor on all timeouts, and the bytes of the request that last raised it. As large a one lowers it."""
        self._clients: dict[tuple[int, int], obstore.store.S3Store] = {}
        self._last_start: tuple[str | None, bytes] = None, b""
        """The ETag and the first bytes of the owner's record, as last read."""
        self._last_segments: dict[str, tuple[str, str | None]] = {}
        """For each log, the path and the ETag of the last write, if that was acknowledged."""
        self._false_mismatches = 0
        self._vague_refusals = Refusals()
        self._is_marker: dict[tuple[str, object], bool] = {}
        """For each empty object that has been listed, by its path and time: whether it only marks a folder."""

    def get(self, path: str, limit: int | None = None) -> bytes | None:
        with self._request("read", path):
            if (found := self._find(path)) is None:
                return None
            check_size(path, self._location, found.meta["size"], limit)
            return _body(found)

    def get_part(self, path: str, size: int, start: int, stop: int) -> bytes | None:
        with self._request("read", path):
            try:
                found = self._client().get(path, options={"range": (start, stop)})
            except (BaseError, FileNotFoundError) as error:
                if _code(error) == "NoSuchKey":
                    return None
                if _code(error) == "InvalidRange":  # The object ends before `start`.
                    check_exact_size(path, self._location, self._client().head(path)["size"], size)
                raise
            check_exact_size(path, self._location, found.meta["size"], size)
            return _body(found)

    def list_versions(self, folder: str) -> Sequence[tuple[str, int, str]]:
        """The path, the size and the ETag of each object."""
        with self._request("list", folder or ".", is_folder=True):
            found = self._files_in(folder)
        return [(one["path"], one["size"], one["e_tag"] or "") for one in found]

    def get_part_of_version(self, path: str, tag: str, start: int, stop: int) -> bytes:
        """Empty if the object has another ETag. The path may be any that S3 allows."""
        with self._request("read", path, is_folder=True):
            found = self._client().get(path, options={"range": (start, stop)})
            return bytes(found.bytes()) if (found.meta["e_tag"] or "").strip('"') == tag.strip('"') else b""

    def put(self, path: str, data: Data) -> bool:
        with self._request("write", path, size=len(data)):
            read_in(data)
            multipart, began = len(data) > _MULTIPART_ABOVE, time.monotonic()
            if not multipart:
                try:  # The client would not say that it has repeated a request.
                    self._put_once(path, data)
                    return False
                except (BaseError, OSError):
                    if time.monotonic() - began > self._silence_seconds / 2:
                        raise
            part_bytes = max(_MIN_PART_BYTES, math.ceil(len(data) / _MAX_PARTS))
            self._client(_silences(path, len(data))).put(path, data, use_multipart=multipart, chunk_size=part_bytes)
            return True

    def _put_once(self, path: str, data: Data) -> None:
        """A log's segment replaces only its previous version, so a gateway that repeats the request undoes nothing."""
        client = self._client(_silences(path, len(data)), retries=0)
        if not (self._false_mismatches < _FALSE_MISMATCHES and (segment := _SEGMENT.fullmatch(path))):
            client.put(path, data, use_multipart=False)
            return
        last_path, tag = self._last_segments.pop(segment[1], ("", None))
        mode: PutMode = {"e_tag": tag} if tag and last_path == path else "create"
        try:
            self._last_segments[segment[1]] = path, client.put(path, data, mode=mode, use_multipart=False)["e_tag"]
        except BaseError as error:
            # Each refusal costs the log a new segment, so a server that cannot compare is not asked to. A log has one
            # writer, and a segment only grows. So a mismatch is true only if a repeat has overtaken this request.
            if mode != "create" and _code(error) == "NotImplemented":
                self._false_mismatches = _FALSE_MISMATCHES
            elif mode != "create" and _code(error) == "PreconditionFailed":
                self._false_mismatches += client.head(path)["size"] < len(data)
            raise
        if mode != "create":
            self._false_mismatches = 0

    def create(self, path: str, data: bytes) -> bool:
        with self._request("write", path, size=len(data)):
            try:
                self._client(_silences(path, len(data))).put(path, data, mode="create", use_multipart=False)
            except AlreadyExistsError:
                # S3 reports a conflict with an unfinished write, which may yet fail, in the same way.
                self._client().head(path)
                return False
            return True

    def list(self, prefix: str) -> list[str]:
        folder = "/".join(folder_parts(prefix, self._location))
        with self._request("list", prefix or ".", is_folder=True):
            return sorted(found["path"] for found in self._files_in(folder))

    def _files_in(self, folder: str) -> Sequence["ObjectMeta"]:
        """Leaves out the empty objects like `pins/`, with which S3's console and many tools mark folders."""
        files = []
        for page in self._client().list(folder or None, chunk_size=_PAGE_KEYS):
            files += [one for one in page if one["size"] or not self._marks_a_folder(one, folder)]
            note_progress()
        return files

    def _marks_a_folder(self, empty: "ObjectMeta", listed: str) -> bool:
        """The client drops the slash at the end of a marker's key, so no object has the path that it lists."""
        if empty["path"] == listed:  # No file in that folder has this path, and a policy may forbid asking for it.
            return True
        key = empty["path"], empty["last_modified"]
        if key not in self._is_marker:
            self._is_marker[key] = self._find(empty["path"]) is None
        return self._is_marker[key]

    def delete(self, path: str, *more: str) -> None:
        """Each object takes a request, but the client makes those side by side, and without the GIL."""
        for other in more:
            path_parts(other, self._location)
        with self._request("delete", path):
            if not self._delete_all([path, *more]) and more:
                for one in (path, *more):
                    self._delete_all([one])

    def _delete_all(self, paths: Sequence[str]) -> bool:
        """False if the client has stopped at an absent object, for which some servers answer with an error."""
        try:
            self._client().delete(paths)
        except FileNotFoundError as error:
            if _code(error) != "NoSuchKey":
                raise
            return False
        return True

    def _find(self, path: str, options: "GetOptions | None" = None) -> "GetResult | None":
        """None if there is no such object. A missing bucket, or a proxy with nothing behind it, also answers 404."""
        try:
            return self._client().get(path, options=options)
        except FileNotFoundError as error:
            if _code(error) == "NoSuchKey":
                return None
            raise

    def _client(self, silences: int = 1, retries: int = 2) -> obstore.store.S3Store:
        """A client that waits so many `silences`. Made lazily, since obstore's threads do not survive a fork."""
        silences *= self._patience
        if (silences, retries) not in self._clients:
            self._clients[silences, retries] = self._connect(self._silence_seconds * silences, retries)
        return self._clients[silences, retries]

    def _connect(self, silence_seconds: float, retries: int) -> obstore.store.S3Store:
        options: ClientConfig = {
            "allow_http": s3_variables.uses_plain_http(),
            "connect_timeout": timedelta(seconds=min(5, silence_seconds)),
            "read_timeout": timedelta(seconds=silence_seconds),
            "timeout": timedelta(hours=1),
        }
        if self._authorities:
            options["root_certificate"] = self._authorities
        try:
            return obstore.store.S3Store(
                self._bucket,
                prefix=self._prefix or None,
                disable_bulk_delete=True,  # Or even one object is deleted with a request that some servers lack.
                client_options=options,
                retry_config={"max_retries": retries, "retry_timeout": timedelta(seconds=self._silence_seconds / 2)},
            )
        except BaseError as error:
            names = " and ".join(s3_variables.variables_quoted_in(str(error))) or "the AWS_* variables"
            raise Denied(f"Cannot use {self._location}: {_reason(error).rstrip('.')}; check {names}.") from None

    @contextmanager
    def _request(self, verb: str, path: str, is_folder: bool = False, size: int = 0) -> Iterator[None]:
        """Validates `path`, and turns obstore's errors into a `StoreError` that holds no secrets."""

        if not is_folder:
            path_parts(path, self._location)
        if self._owner and verb != "find":
            self._owner_check.before(is_read=verb == "read")
        began, patience = time.monotonic(), self._patience
        timeout = self._silence_seconds * patience * (_silences(path, size) if verb == "write" else 1)
        try:
            with progress_of_sending(self._port) if size > _WATCHED_BYTES else nullcontext():
                yield
        except (BaseError, OSError, ValueError) as error:
            if time.monotonic() - began >= timeout:
                self._patience, self._late_size = min(2 * patience, _MAX_PATIENCE), size
            # Not chained: a server's refusal can quote the request, with its key and token.
            reason, advice = _reason(error), s3_variables.advice_on(_code(error))
            kind = OverQuota if re.search("Full|Quota", _code(error) or "") else StoreError
            kind = Denied if _code(error) in _DENIALS else kind
            if handshake := _failed_handshake(error):
                kind, (reason, advice) = Denied, handshake
            # A full server may hold a write until it times out, or answer it with an error that names no cause.
            elif verb == "write" and _is_vague(error) and self._answers_reads():
                reason = f"the server answers reads, but did not take this write ({_code(error) or 'no reply'})"
                stays_full = self._vague_refusals.refused(size, time.monotonic() - began)
                kind, advice = NoRoom if stays_full else StoreError, "check whether it is full"
            raise kind(f"Cannot {verb} {path} in {self._location}: {reason}; {advice}.") from None
        except BaseException as error:
            if type(error).__name__ != "PanicException":  # Rust's panic is no `Exception`, and cannot be imported.
                raise
            raise StoreError(f"Cannot make a request to {self._location}: check the AWS_* variables.") from None
        if verb == "write":
            self._vague_refusals.accepted(size)
        if size >= self._late_size and time.monotonic() - began < timeout / 4:
            self._patience = max(patience // 2, 1)

    def _check_owner(self) -> None:
        assert self._owner
        with self._request("find", self._owner.record):
            self._owner.check(self._read_start(self._owner.record), self._location)

    def _read_start(self, path: str) -> bytes | None:
        """Precedes most requests, so the server is asked to send the bytes only if they have changed."""
        tag, start = self._last_start
        options: GetOptions = {"range": (0, OWNER_BYTES)}
        if tag:
            options["if_none_match"] = tag
        try:
            if (found := self._find(path, options)) is None:
                return None
        except NotModifiedError:
            return start
        tag, start = found.meta["e_tag"], bytes(found.bytes())
        self._last_start = tag, start
        return start

    def _answers_reads(self) -> bool:

        try:
            self._connect(min(self._silence_seconds, _PROBE_SECONDS), retries=0).get("absent")
        except (BaseError, OSError) as error:
            return _code(error) == "NoSuchKey"
        return True


def _body(found: "GetResult") -> bytes:
    """A large one comes in chunks, which show that the read gets on, and between which it can be given up."""
    if found.range[1] - found.range[0] <= _CHUNK_BYTES:
        return bytes(found.bytes())
    chunks = []
    for chunk in found.stream(_CHUNK_BYTES):
        chunks.append(chunk)
        note_progress()
    return b"".join(chunks)


def _silences(path: str, size: int) -> int:
    """An upload's timeout, in units of `_SILENCE_SECONDS`. It is a power of two, so that we keep few clients."""
    by_size = 1 << (size // _BYTES_PER_SILENCE).bit_length()
    return max(by_size, _SHARD_SILENCES) if path.endswith(".safetensors") else by_size


def _failed_handshake(error: Exception) -> tuple[str, str] | None:
    """The reason and the remedy, if TLS has failed in a way that no wait can mend."""
    if "InvalidContentType" in str(error):
        return "the server does not speak TLS", "begin AWS_ENDPOINT_URL with http://"
    if "UnknownIssuer" in str(error) or "CaUsedAsEndEntity" in str(error):
        remedy = "set AWS_CA_BUNDLE or SSL_CERT_FILE to a PEM file of the authority that has signed it"
        return "the server's certificate is not trusted", remedy
    if "NotValidForName" in str(error):
        return "the server's certificate is for another name", "use that name in AWS_ENDPOINT_URL"
    return None


def _is_vague(error: Exception) -> bool:
    return _code(error) in ("InternalError", "ServiceUnavailable") or "error sending request" in str(error)


def _code(error: Exception) -> str | None:
    """S3's own name for the error."""
    found = re.search(r"<Code>(\w{1,64})</Code>", str(error))
    return found[1] if found else None


def _reason(error: Exception) -> str:
    reason = _code(error) or str(error).partition("\n")[0]
    if unanswered := re.search(r"(\w+://[^/\s]+)\S* in .*error sending request", reason):
        has_bad_certificate = "InvalidCertificate" in str(error)
        reason = f"{unanswered[1]} {'has an invalid certificate' if has_bad_certificate else 'does not answer'}"
    return s3_variables.without_secrets(reason)[:400]
