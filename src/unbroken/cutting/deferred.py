"""Runs a model's builder without the memory for its weights, and computes those of one layer afterwards.

The builder gets ordinary tensors, but the storage of a large one is empty, and the operations that would fill it go on
a tape. To compute a weight is to replay the operations that it depends on. Each random operation has a seed of its own,
so a weight is the same whichever others are computed beside it.

The tape trusts only the operations of deferrable.py, on plain tensors. It runs all others at once.
"""

import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import Any

import torch
from torch import Tensor, UntypedStorage
from torch.overrides import TorchFunctionMode

from unbroken.cutting.builder_threads import in_new_threads
from unbroken.cutting.deferrable import is_deferrable
from unbroken.device.host import tensor_digest
from unbroken.errors import Refused
from unbroken.numerics.digests import digest
from unbroken.torch_private import (
    TorchDispatchMode,
    operator_name,
    version_of,
    without_function_modes,
    without_modes,
    wrapping_truncated_normal,
    written_arguments,
)

_SMALL_BYTES = 16 << 10
"""A smaller tensor is computed at once, unless it depends on one that is not."""
_FEW_ELEMENTS = 256
"""So is the result of such small operands, since it would take longer to ask for its size."""
_READ_MEMORY = {"numpy", "tolist", "data_ptr", "untyped_storage", "storage", "apply_", "map_", "share_memory_"}
_READ_MEMORY |= {f"__{name}__" for name in ("array", "deepcopy", "dlpack", "format", "reduce_ex", "repr")}
"""The methods of a tensor that reach its memory without an operation."""
_CHANGE_MEMORY = ("resize_", "resize_as_", "set_")
_aten = torch.ops.aten
_LEAVE_UNSET = {_aten.empty, _aten.empty_like, _aten.empty_strided, _aten.new_empty, _aten.new_empty_strided}

Advances = dict[str, Tensor]
"""The state of a generator after a draw, by the hash of the draw and the state before it."""


@dataclass(eq=False)
class Memory:
    """Stands for a storage that is empty."""

    size: int


@dataclass(frozen=True)
class Deferred:
    """Stands for a tensor in such a storage."""

    memory: Memory
    dtype: torch.dtype
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    offset: int

    def within(self, storage: UntypedStorage) -> Tensor:
        return torch.empty(0, dtype=self.dtype).set_(storage, self.offset, self.shape, self.strides)


@dataclass
class _Operation:
    function: Callable[..., Any]
    arguments: tuple[tuple[Any, ...], dict[str, Any]]
    reads: set[Memory]
    writes: set[Memory]
    results: Sequence[Deferred]
    seed: int | Tensor | None
    """Or the state of a generator. None if it draws nothing."""
    marks: list[tuple[Tensor, object]]
    """Of the large tensors that it reads, and that have their values. See `_mark_of`."""
    default_dtype: torch.dtype


class Tape(TorchDispatchMode):
    def __init__(
        self, advances: Advances, draws_as_the_builder: bool, on_operation: Callable[[], None] = lambda: None
    ) -> None:
        """`advances` may be shared among tapes. `on_operation` is called for each that is not on `meta`.

        `draws_as_the_builder` gives the very values of a plain call, which takes the time of all its draws.
        """
        super().__init__()  # type: ignore[no-untyped-call]
        self._advances, self._on_operation = advances, on_operation
        self._draws_as_the_builder = draws_as_the_builder
        self.has_loaded = False
        """Whether the builder has copied values from elsewhere into a large tensor."""
        self._operations: list[_Operation] = []
        self._empty = weakref.WeakKeyDictionary[UntypedStorage, Memory]()
        self._unset = weakref.WeakSet[UntypedStorage]()

    @contextmanager
    def recording(self) -> Iterator[None]:
        """Afterwards, no tensor with an empty storage may be used. Replace its `data`, or call `fill_the_rest`."""
        self._seed = None if self._draws_as_the_builder else torch.initial_seed()
        with (
            in_new_threads(self._fill),
            wrapping_truncated_normal(self._truncated_normal),
            _DirectUses(self._fill, self._on_operation),
            self,
        ):
            yield

    def is_unset(self, tensor: Tensor) -> bool:
        """Whether it comes from an operation such as `empty`, and nothing has written to it since."""
        with without_modes():
            return _has_storage(tensor) and tensor.untyped_storage() in self._unset

    def source_of(self, tensor: Tensor) -> Deferred | Tensor:
        """The tensor itself, if it has its values."""
        if (memory := self._memory_of(tensor)) is None:
            return tensor
        return Deferred(memory, tensor.dtype, tuple(tensor.shape), tensor.stride(), int(tensor.storage_offset()))

    def compute(self, sources: Any) -> Any:
        """`sources` with a new tensor in the place of each `Deferred`."""
        storages = self._replay(_memories_in(sources))
        return _mapped(Deferred, lambda one: one.within(storages[one.memory]), sources)

    def fill_the_rest(self) -> set[Memory]:
        """Gives their values to the empty storages that are still in use, and returns those."""
        left = dict(self._empty)
        self._fill_storages(left)
        return set(left.values())

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with without_function_modes():  # They are still on within a constructor such as `torch.FloatTensor`.
            result = self._dispatch(func, args, kwargs or {})
            if func.overloadpacket in _LEAVE_UNSET and _has_storage(result):
                self._unset.add(result.untyped_storage())
            return result

    def _dispatch(self, func: Any, args: Any, kwargs: Any) -> Any:
        tensors = _tensors_in((args, kwargs))
        if not any(tensor.is_meta for tensor in tensors) and str(kwargs.get("device")) != "meta":
            self._on_operation()
        given = [args[place] if place < len(args) else kwargs.get(name) for place, name in written_arguments(func)]
        if operator_name(func) in _CHANGE_MEMORY or "out" in kwargs:
            self._fill_now(tensors)
        self._fill_now(tensor for tensor in tensors if not _is_plain(tensor))
        if func.is_view or _has_tag(func, torch.Tag.inplace_view):
            with self._with_addresses(tensors):
                return func(*args, **kwargs)
        is_random = _has_tag(func, torch.Tag.nondeterministic_seeded)
        if written := _tensors_in(given):
            return self._write(func, args, kwargs, written, is_random)
        return self._make(func, args, kwargs, is_random)

    def _write(self, func: Any, args: Any, kwargs: Any, written: list[Tensor], is_random: bool) -> Any:
        self._note_writes(written)
        is_usual = len(written) == 1 and written[0] is args[0]
        if is_usual and self._memory_of(args[0]) and all(map(_is_plain, _tensors_in((args, kwargs)))):
            self._record(func, args, kwargs, written, (), is_random)
            return args[0]
        self._fill_now(written)
        return self._at_once(func, args, kwargs)

    def _make(self, func: Any, args: Any, kwargs: Any, is_random: bool) -> Any:
        tensors = _tensors_in((args, kwargs))
        has_values = not any(map(self._memory_of, tensors))
        is_small = bool(tensors) and all(tensor.numel() <= _FEW_ELEMENTS for tensor in tensors)
        if has_values and is_small and not operator_name(func).startswith(("new_", "repeat")):
            return _call(func, *args, **kwargs)
        shapes = _on_meta(func, args, kwargs)
        if shapes is None or (has_values and sum(one.nbytes for one in _leaves(shapes)) < _SMALL_BYTES):
            return self._at_once(func, args, kwargs)
        results = _mapped(Tensor, self._new_empty, shapes)
        self._record(func, args, kwargs, (), _tensors_in(results), is_random)
        return results

    def _truncated_normal(self, function: Any, tensor: Tensor, *settings: Any, generator: Any = None) -> Any:
        """It draws until all values are within bounds, so it goes on the tape as a whole."""
        with without_modes():
            if not tensor.is_meta:
                self._on_operation()
            self._fill_now([] if _is_plain(tensor) else [tensor])
            return self._write(function, (tensor, *settings), {"generator": generator}, [tensor], is_random=True)

    def _at_once(self, func: Any, args: Any, kwargs: Any) -> Any:
        if any(map(self._memory_of, _tensors_in((args, kwargs)))):
            args, kwargs = self.compute(_mapped(Tensor, self.source_of, (args, kwargs)))
        return _call(func, *args, **kwargs)

    def _record(
        self, func: Any, args: Any, kwargs: Any, written: Sequence[Tensor], results: Sequence[Tensor], is_random: bool
    ) -> None:
        def kept(tensor: Tensor) -> Deferred | Tensor:
            source = self.source_of(tensor)
            if isinstance(source, Tensor) and source.nbytes <= _SMALL_BYTES:
                return source.detach().clone()
            if isinstance(source, Tensor) and source.layout == torch.strided:
                return source.detach()  # `Module.float()` and the like give a parameter other data.
            return source

        arguments = _mapped(Tensor, kept, (args, kwargs))
        marks = [(tensor, _mark_of(tensor)) for tensor in _tensors_in(arguments) if tensor.nbytes > _SMALL_BYTES]
        self.has_loaded |= bool(marks) and func is torch.ops.aten.copy_.default
        made: list[Any] = [self.source_of(tensor) for tensor in results]
        writes = _memories_in([*made, *map(self.source_of, written)])
        seed = self._draw_seed(func, arguments) if is_random else None
        reads = _memories_in(arguments)
        operation = _Operation(func, arguments, reads, writes, made, seed, marks, torch.get_default_dtype())
        if not is_deferrable(func):
            # It may write any operand, as batch norm does, whatever its schema says. So it runs now, on the very
            # tensors that have their values. It stays on the tape for the others, which keeps their seeds.
            operation.writes |= reads
            _run(replace(operation, arguments=_mapped(Tensor, self.source_of, (args, kwargs))), self._replay(reads))
        self._operations.append(operation)

    def _draw_seed(self, func: Any, arguments: Any) -> int | Tensor:
        """A builder that seeds a generator itself gets exactly that generator's draws, which takes their time."""
        generator = arguments[1].get("generator") or torch.default_generator
        if generator.initial_seed() == self._seed and generator is torch.default_generator:
            return int(torch.randint(1 << 62, ()))
        state = generator.get_state()
        shapes = [one.shape for one in _leaves(arguments) if isinstance(one, Tensor)]
        settings = [one for one in _leaves(arguments) if not isinstance(one, Tensor | torch.Generator)]
        key = digest(state.numpy().tobytes() + repr((func, shapes, settings)).encode())
        if key not in self._advances:
            args, kwargs = self.compute(arguments)
            func(*args, **kwargs)
            self._advances[key] = generator.get_state()
        generator.set_state(self._advances[key])
        return state

    def _replay(self, wanted: set[Memory]) -> dict[Memory, UntypedStorage]:
        needed, steps = set(wanted), list[tuple[_Operation, set[Memory]]]()
        for operation in reversed(self._operations) if wanted else ():
            if not needed.isdisjoint(operation.writes):
                steps.append((operation, (operation.reads | operation.writes) - needed))
                needed |= operation.reads | operation.writes
        storages: dict[Memory, UntypedStorage] = {}
        for operation, last_used in reversed(steps):
            _run(operation, storages)
            for memory in last_used:
                del storages[memory]
        return storages

    def _memory_of(self, tensor: Tensor) -> Memory | None:
        return self._empty.get(tensor.untyped_storage()) if _has_storage(tensor) else None

    def _note_writes(self, tensors: Iterable[Tensor]) -> None:
        self._unset -= {tensor.untyped_storage() for tensor in tensors if _has_storage(tensor)}

    def _new_empty(self, like: Tensor) -> Tensor:
        tensor = torch.empty_strided(like.shape, like.stride(), dtype=like.dtype)
        storage = tensor.untyped_storage()
        self._empty[storage] = Memory(storage.nbytes())
        storage.resize_(0)
        return tensor

    @contextmanager
    def _with_addresses(self, tensors: Iterable[Tensor]) -> Iterator[None]:
        """PyTorch makes a view only within a storage's size. No page of it is touched."""
        with ExitStack() as stack:
            for tensor in tensors:
                if memory := self._memory_of(tensor):
                    tensor.untyped_storage().resize_(memory.size)
                    stack.callback(tensor.untyped_storage().resize_, 0)
            yield

    def _fill(self, tensors: Sequence[Tensor]) -> None:
        with without_modes():
            self._note_writes(tensors)
            self._fill_now(tensors)

    def _fill_now(self, tensors: Iterable[Tensor]) -> None:
        if empty := {tensor.untyped_storage(): memory for tensor in tensors if (memory := self._memory_of(tensor))}:
            self._fill_storages(empty)

    def _fill_storages(self, empty: dict[UntypedStorage, Memory]) -> None:
        computed = self._replay(set(empty.values()))
        for storage, memory in empty.items():
            storage.resize_(memory.size)
            storage.copy_(computed.pop(memory))
            del self._empty[storage]


class _DirectUses(TorchFunctionMode):
    """Sees what is done to a tensor without an operation."""

    def __init__(self, before_reading: Callable[[Sequence[Tensor]], None], on_new_data: Callable[[], None]) -> None:
        super().__init__()
        self._before_reading, self._on_new_data = before_reading, on_new_data

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if (name := getattr(func, "__name__", "")) in _READ_MEMORY:
            self._before_reading(_tensors_in(args))
        elif name == "__set__" and func.__self__.__name__ == "data":
            self._on_new_data()
        return func(*args, **kwargs or {})


@cache
def _has_tag(operator: Any, tag: torch.Tag) -> bool:
    return tag in operator.tags


def _has_storage(tensor: Tensor) -> bool:
    """A subclass that answers operations itself keeps its values in other tensors."""
    return tensor.layout == torch.strided and type(tensor).__torch_dispatch__ is Tensor.__torch_dispatch__


def _is_plain(tensor: Tensor) -> bool:
    """Whether a `Deferred` would say all about it."""
    return _has_storage(tensor) and not (tensor.is_conj() or tensor.is_neg() or tensor.is_quantized)


def _mark_of(tensor: Tensor) -> object:
    """Shows a change, even one through NumPy. A copy of all that a builder loads would be the whole model."""
    if tensor.layout != torch.strided:
        return version_of(tensor)
    with without_modes():
        return version_of(tensor), tensor_digest(tensor)


def _call(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Memory that the builder leaves uninitialised is zero, so that every process has the same."""
    result = function(*args, **kwargs)
    is_unset = getattr(function, "overloadpacket", None) in _LEAVE_UNSET
    return result.zero_() if is_unset else result


def _run(operation: _Operation, storages: dict[Memory, UntypedStorage]) -> None:
    if any(_mark_of(tensor) != mark for tensor, mark in operation.marks):
        raise Refused(
            "The builder of `model` changes a tensor or an array after it has computed a weight from it. Use a new one "
            "for each weight, or load the weights with `torch.load(mmap=True)` or safetensors."
        )
    args, kwargs = _mapped(Deferred, lambda one: one.within(storages[one.memory]), operation.arguments)
    call = partial(_call, operation.function, *args, **{name: kwargs[name] for name in kwargs.keys() - {"generator"}})
    with _as_recorded(operation):
        results = call(generator=None) if "generator" in kwargs else call()
    for expected, result in zip(operation.results, _tensors_in(results), strict=False):
        storage = result.untyped_storage()
        if (result.stride(), storage.nbytes()) != (expected.strides, expected.memory.size):
            storage = UntypedStorage(expected.memory.size)
            expected.within(storage).copy_(result)
        storages[expected.memory] = storage


@contextmanager
def _as_recorded(operation: _Operation) -> Iterator[None]:
    """A weight may be computed in the midst of a forward pass. Autocast came before the tape, if the builder had it."""
    with ExitStack() as stack:
        stack.enter_context(torch.no_grad())
        stack.enter_context(torch.autocast("cpu", enabled=False))
        stack.callback(torch.set_default_dtype, torch.get_default_dtype())
        torch.set_default_dtype(operation.default_dtype)
        if operation.seed is not None:
            stack.callback(torch.default_generator.set_state, torch.default_generator.get_state())
            if isinstance(operation.seed, int):
                torch.default_generator.manual_seed(operation.seed)
            else:
                torch.default_generator.set_state(operation.seed)
        yield


def _on_meta(func: Any, args: Any, kwargs: dict[str, Any]) -> Any:
    """The results without values. None if their shapes need values, or if they are not plain tensors on the CPU."""
    tensors = _tensors_in((args, kwargs))
    devices = [torch.device(kwargs.get("device") or "cpu"), *(tensor.device for tensor in tensors)]
    if any(device.type != "cpu" for device in devices) or not all(map(_is_plain, tensors)):
        return None

    def on_meta(tensor: Tensor) -> Tensor:
        return torch.empty_strided(tensor.shape, tensor.stride(), dtype=tensor.dtype, device="meta")

    args, kwargs = _mapped(Tensor, on_meta, (args, kwargs))
    kwargs |= {name: value for name, value in (("device", "meta"), ("generator", None)) if name in kwargs}
    try:
        results = func(*args, **kwargs) if tensors or "device" in kwargs else None
    except Exception:
        return None
    leaves = _leaves(results)
    are_plain = all(type(one) is Tensor and one.is_meta and one.layout == torch.strided for one in leaves)
    return results if are_plain and not any(one.is_conj() or one.is_neg() for one in leaves) else None


def _leaves(value: Any) -> list[Any]:
    """Of an operation's arguments or results. Each build of a layer records the whole model, and a pytree is slow."""
    if type(value) not in (tuple, list, dict):
        return [value]
    return [leaf for item in (value.values() if type(value) is dict else value) for leaf in _leaves(item)]


def _mapped(kind: type, function: Callable[[Any], Any], value: Any) -> Any:
    if type(value) is dict:
        return {key: _mapped(kind, function, item) for key, item in value.items()}
    if type(value) in (tuple, list):
        return type(value)([_mapped(kind, function, item) for item in value])
    return function(value) if isinstance(value, kind) else value


def _tensors_in(value: Any) -> list[Tensor]:
    return [leaf for leaf in _leaves(value) if isinstance(leaf, Tensor)]


def _memories_in(value: Any) -> set[Memory]:
    return {leaf.memory for leaf in _leaves(value) if isinstance(leaf, Deferred)}
