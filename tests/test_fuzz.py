"""Fuzzes frames, messages and stored files. Each input must give a result or one of the package's own errors."""

import json
import math
import shutil
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import msgspec
import pytest
import torch
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec import inspect

from tests.support.harness import GPT, PATIENCE, sets, unbroken
from tests.support.loopback import KEYS, RawPeer, network_of
from tests.test_security import SMALL
from unbroken.checkpoint import catalog
from unbroken.checkpoint.manifest import Manifest, decode_manifest, folder, manifest_path
from unbroken.checkpoint.records import logs
from unbroken.checkpoint.records import run as record
from unbroken.checkpoint.shards import read_layer_states, read_tensors
from unbroken.checkpoint.store import open_store
from unbroken.cli.inspection import format_status
from unbroken.comm import frames
from unbroken.comm import messages as m
from unbroken.comm.knocking import Knock, knock
from unbroken.comm.sockets import Codec, encode
from unbroken.comm.transport import Transport, _Piece, _Ping
from unbroken.device.host import memory_of
from unbroken.errors import Damaged, UnbrokenError
from unbroken.numerics.digests import digest
from unbroken.observe.export import export
from unbroken.observe.history import history
from unbroken.observe.status import status
from unbroken.observe.verify import verify
from unbroken.worker.protocol import Outcome, WorkerProtocol

pytestmark = pytest.mark.filterwarnings("ignore:ComplexHalf")
fuzz = settings(derandomize=True, deadline=None, max_examples=300, suppress_health_check=list(HealthCheck))

CPU = torch.device("cpu")
NUMBERS = st.integers(0, 3) | st.sampled_from([-1, 1 << 31, 1 << 40, (1 << 63) - 1, (1 << 64) - 1, -(1 << 63)])
# None of these is the address of another machine, so no traffic leaves this machine.
WORDS = st.sampled_from(["", "a", "b", "\0", "é", "..", "/", ":", "*:*", "127.0.0.1:1", "127.0.0.1:" + "9" * 30])
DTYPES = sorted(name for name, value in vars(torch).items() if isinstance(value, torch.dtype))


def values_of(kind: inspect.Type) -> st.SearchStrategy[Any]:
    """Well-typed but meaningless values."""
    match kind:
        case inspect.StructType():
            return st.builds(kind.cls, **{field.name: values_of(field.type) for field in kind.fields})
        case inspect.NamedTupleType():
            return st.builds(kind.cls, *(values_of(field.type) for field in kind.fields))
        case inspect.UnionType():
            return st.one_of([values_of(member) for member in kind.types])
        case inspect.VarTupleType():
            return st.lists(values_of(kind.item_type), max_size=2).map(tuple)
        case inspect.TupleType():
            return st.tuples(*map(values_of, kind.item_types))
        case inspect.ListType():
            return st.lists(values_of(kind.item_type), max_size=2)
        case inspect.FrozenSetType():
            return st.frozensets(values_of(kind.item_type), max_size=2)
        case inspect.DictType():
            return st.dictionaries(values_of(kind.key_type), values_of(kind.value_type), max_size=2)
        case inspect.EnumType():
            return st.sampled_from(kind.cls)
        case inspect.LiteralType():
            return st.sampled_from(kind.values)
    simple = {
        inspect.IntType: NUMBERS,
        inspect.StrType: WORDS,
        inspect.FloatType: st.floats(),
        inspect.BoolType: st.booleans(),
        inspect.BytesType: st.binary(max_size=8),
        inspect.NoneType: st.none(),
    }
    return simple[type(kind)]


def any_of(kind: Any) -> st.SearchStrategy[Any]:
    return values_of(inspect.type_info(kind))


@st.composite
def corrupted(draw: st.DrawFn, data: bytes) -> bytes:
    start = draw(st.integers(0, len(data)))
    stop = draw(st.sampled_from([start, start + 1, len(data)]))
    bombs = st.sampled_from([b"\xdd\xff\xff\xff\xff", b"\xdf\xff\xff\xff\xff", b"\x91" * 100_000, b"[" * 100_000])
    return data[:start] + draw(st.binary(max_size=4) | bombs) + data[stop:]


@st.composite
def mutated(draw: st.DrawFn, value: Any) -> Any:
    """The same JSON with one value replaced."""
    if not isinstance(value, dict | list) or not value or draw(st.integers(0, 9)) == 9:
        return draw(NUMBERS | WORDS | st.sampled_from([None, [], {}, 1e308, 10**30]))
    key = draw(st.sampled_from(list(value) if isinstance(value, dict) else range(len(value))))
    changed = value.copy()
    changed[key] = draw(mutated(value[key]))
    return changed


# Frames and messages.


@settings(fuzz, max_examples=1500)
@given(
    st.sampled_from([*DTYPES, "load", "__class__", ""]),
    st.lists(st.tuples(NUMBERS, NUMBERS), max_size=3),
    st.booleans(),
    st.integers(0, 8),
)
def test_a_tensor_is_exactly_the_bytes_that_came(
    dtype: str, sizes: list[tuple[int, int]], requires_grad: bool, cut: int
) -> None:
    form = frames.Form(dtype, tuple(s for s, _ in sizes), tuple(s for _, s in sizes), requires_grad)
    size = math.prod(form.shape) * getattr(vars(torch).get(dtype), "itemsize", 1)
    data = bytes(range(size if 0 <= size < 256 else 7))
    with suppress(frames.Malformed):
        (tensor,) = frames.unpack((form,), [data[:cut], data[cut:]], CPU)
        assert tensor is not None and tensor.untyped_storage().nbytes() == len(data)
        assert bytes(memory_of(tensor)) == data


def encoded_fields(value: Any) -> object:
    """Equal for equal bits, NaN included, in whatever order a set is encoded."""
    if isinstance(value, msgspec.Struct):
        return type(value), [encoded_fields(field) for field in msgspec.structs.astuple(value)]
    return msgspec.msgpack.encode(sorted(value) if isinstance(value, frozenset) else value)


@pytest.mark.parametrize("kind", [m.ToCoordinator, m.ToWorker, m.ToHost], ids=["coordinator", "worker", "host"])
@settings(fuzz, max_examples=150)
@given(data=st.data())
def test_a_corrupted_message_is_dropped_or_well_typed(kind: Any, data: st.DataObject) -> None:
    message, codec = data.draw(any_of(kind)), Codec[Any](kind)
    intact = encode(message)
    assert encoded_fields(codec.decode(intact)) == encoded_fields(message)
    assert isinstance(codec.decode(data.draw(corrupted(intact))), kind | None)


@settings(fuzz, max_examples=100)
@given(st.lists(any_of(m.Command), max_size=4))
def test_a_worker_can_report_after_any_commands(commands: list[m.Command]) -> None:
    member = WorkerProtocol(m.Peer("a", "host", 1, "127.0.0.1:1", 1))
    for command in commands:
        for task in member.obey(command):
            member.finished(task, Outcome(m.StateHashes()))
        assert Codec[m.Report](m.Report).decode(encode(member.report())) is not None


def test_transport_works_after_any_nonsense_from_a_member() -> None:
    """Waits on the file descriptors, as the training thread does."""
    heads = any_of(_Ping | _Piece).map(encode)
    in_seq = any_of(_Piece).map(
        lambda piece: encode(msgspec.structs.replace(piece, receiver="a", generation=1, sent=1, key=("x",)))
    )
    messages = st.tuples(heads | in_seq | in_seq.flatmap(corrupted), st.binary(max_size=16))
    with network_of(KEYS) as network:
        transport = Transport(network, "a", 2.0)
        send = partial(RawPeer(network).send, transport.address)
        send(encode(_Piece("b", "a", 0, 1, ("connected",), (), b"")))
        transport.take(0, ("connected",), CPU)

        def await_arrival(has_arrived: Callable[[], object]) -> None:
            with transport._lock:  # Or the transport's own thread might read it first.
                while not has_arrived():
                    assert transport._epoll.poll(PATIENCE)
                    transport.receive(0.0)

        @fuzz
        @given(st.lists(messages, max_size=4), any_of(dict[str, str]))
        def check(nonsense: list[tuple[bytes, bytes]], probed: dict[str, str]) -> None:
            transport.begin(1)
            for head, data in nonsense:
                send(head, data)
            transport.probe({"last": "127.0.0.1:1"})
            send(encode(_Ping("last", "a", 0, 0, "")))
            await_arrival(transport.reached)
            if ("x",) in transport:
                with suppress(frames.Malformed):
                    transport.take(1, ("x",), CPU)
            transport.probe(probed)
            transport.ping()
            transport.begin(2)
            send(encode(_Piece("b", "a", 2, 1, ("sound",), (), b"note")))
            await_arrival(lambda: ("sound",) in transport)
            assert transport.take(2, ("sound",), CPU).note == b"note"

        check()


# The store.


@pytest.fixture(scope="module")
def finished(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("finished")
    unbroken("run", GPT, "--dir", directory, "--json", *sets(steps=2, **SMALL))
    return directory


@pytest.fixture
def directory(finished: Path, tmp_path: Path) -> Path:
    return shutil.copytree(finished, tmp_path / "run")


def read_everything(directory: Path) -> None:
    store = open_store(str(directory))
    with suppress(Damaged):
        if manifest := catalog.newest_checkpoint(store):
            list(read_layer_states(store, manifest, manifest.layer_states))
    for read in (record.read_run, record.read_bits, logs.highest_term, lambda s: list(logs.read_evidence(s))):
        with suppress(Damaged):
            read(store)
    with suppress(UnbrokenError):
        list(history(str(directory), examples=True))
    with suppress(UnbrokenError):
        format_status(status(str(directory)))
    with suppress(UnbrokenError):
        str(verify(str(directory), str(directory)))
    with suppress(UnbrokenError), TemporaryDirectory() as out:
        export(str(directory), out)


def test_a_corrupted_file_is_read_or_reported_as_damaged(directory: Path) -> None:
    files = {path: path.read_bytes() for path in sorted(directory.rglob("*")) if path.is_file()}

    @fuzz
    @given(st.sampled_from(list(files)), st.data())
    def check(path: Path, data: st.DataObject) -> None:
        changes = [corrupted(files[path])]
        if path.suffix.startswith(".json"):
            intact = files[path] if path.suffix == ".json" else data.draw(st.sampled_from(files[path].splitlines()))
            changes.append(mutated(json.loads(intact)).map(lambda value: json.dumps(value).encode()))
        path.write_bytes(data.draw(st.one_of(changes)))
        try:
            read_everything(directory)
        finally:
            path.write_bytes(files[path])

    check()


@fuzz
@given(WORDS)
def test_any_address_in_a_status_can_be_tried(address: str) -> None:
    assert knock(address) in Knock


def test_a_manifest_with_a_good_checksum_still_names_only_its_own_files(directory: Path) -> None:
    store = open_store(str(directory))
    manifest = catalog.read_manifest(store, 2)
    pieces = st.sampled_from([folder(2), folder(1), "/", "/", "..", ".", "\\", "\0", "\n", "a", ".safetensors"])
    paths = st.lists(pieces, max_size=6).map("".join)

    @fuzz
    @given(paths | paths.map(lambda middle: f"{folder(2)}/{middle}.safetensors"))
    def check(path: str) -> None:
        shards = (msgspec.structs.replace(manifest.shards[0], path=path), *manifest.shards[1:])
        with suppress(Damaged):
            decode_manifest(msgspec.structs.replace(manifest, shards=shards).encode(), 2)
            assert (directory / path).resolve().parent == directory / folder(2)

    check()


def test_a_forged_manifest_loads_or_is_reported_as_damaged(directory: Path) -> None:
    store = open_store(str(directory))
    genuine = json.loads(catalog.read_manifest(store, 2).encode())

    @fuzz
    @given(mutated(genuine))
    def check(forgery: Any) -> None:
        with suppress(msgspec.ValidationError):
            (directory / manifest_path(2)).write_bytes(msgspec.convert(forgery, Manifest).encode())
            read_everything(directory)

    check()


def test_a_forged_shard_loads_or_is_reported_as_damaged(directory: Path) -> None:
    store = open_store(str(directory))
    shard = catalog.read_manifest(store, 2).shards[0]
    intact = (directory / shard.path).read_bytes()
    body = 8 + int.from_bytes(intact[:8], "little")
    headers = mutated(json.loads(intact[8:body])).map(lambda header: json.dumps(header).encode())

    @fuzz
    @given(corrupted(intact[:body]) | headers.map(lambda header: len(header).to_bytes(8, "little") + header))
    def check(head: bytes) -> None:
        data = head + intact[body:]
        (directory / shard.path).write_bytes(data)
        with suppress(Damaged):
            tensors = read_tensors(store, msgspec.structs.replace(shard, size=len(data), checksum=digest(data)))
            assert sum(tensor.nbytes for tensor in tensors.values()) <= len(data)

    check()
