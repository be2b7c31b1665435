"""Every use of PyTorch's private API. Review this file when a new PyTorch comes out.

Shortcuts only save time. They are taken on the `_TESTED` versions, and other versions use the public API.
The rest has no public counterpart and exactness depends on it, so `check_version` refuses a PyTorch that lacks any.
"""

import ctypes
import importlib
import os
import sys
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from datetime import timedelta
from functools import cache, partial
from operator import attrgetter
from types import SimpleNamespace
from typing import Any

import numpy
import torch
import torch.utils.checkpoint
from torch import Tensor, nn
from torch.autograd.function import BackwardCFunction
from torch.nn.modules import batchnorm
from torch.utils import _device, _python_dispatch, _pytree, hooks

from unbroken.errors import Refused

_TESTED = ("2.11.", "2.13.", "2.16.")
SHORTCUTS = torch.__version__.startswith(_TESTED)
"""Whether the functions under "Shortcuts" may be called."""


def check_version() -> None:
    """Refuses a PyTorch that is too old, or that lacks a private name which exactness depends on."""
    advice = f"Install PyTorch {_TESTED[-1]}x."
    if torch.__version__ < "2.11":  # PyTorch compares its version by number.
        raise Refused(f"Unbroken needs PyTorch 2.11 or later, and this is {torch.__version__}. {advice}")
    try:
        layer, tensor = nn.Identity(), torch.empty(0)
        for use in (version_of, base_of, has_hook, lambda t: sparse_pieces(t.to_sparse()), tree_leaves):
            use(tensor)
        forward_hooks(layer), is_persistent(layer, ""), tracks_statistics(layer), active_modes(), hooks_registered()
        gloo_options(None, 1, timedelta()), has_step_hooks(None), written_arguments(torch.ops.aten.add_.Tensor)
    except AttributeError as error:
        raise Refused(f"Unbroken cannot keep a run exact on PyTorch {torch.__version__}: {error}. {advice}") from None


# Tensors and modules. `attrgetter` runs no Python code, which matters in every forward pass.

tree_leaves, tree_map_only = _pytree.tree_leaves, _pytree.tree_map_only
tree_flatten, tree_map = _pytree.tree_flatten, _pytree.tree_map
version_of: Callable[[Tensor], int] = attrgetter("_version")
"""Autograd's count of the in-place changes to a tensor."""
base_of: Callable[[Tensor], Tensor | None] = attrgetter("_base")
"""The tensor that a view was taken from, or None if the argument is no view."""
backward_hooks: Callable[[Tensor], object] = attrgetter("_backward_hooks")
"""The hooks from `Tensor.register_hook`, or None if there never was one."""


def forget_backward_hooks(tensor: Tensor) -> None:
    """The hooks stay on the tensor's autograd node, and later hooks start a new list."""
    tensor._backward_hooks = None


def has_hook(weight: Tensor) -> bool:
    return bool(weight._backward_hooks or weight._post_accumulate_grad_hooks)


def hook_numbers(weight: Tensor) -> set[int]:
    """A number for each of a weight's gradient hooks. No other hook ever has it."""
    return {*(weight._backward_hooks or ()), *(weight._post_accumulate_grad_hooks or ())}


def gradient_hooks(weight: Tensor) -> list[Callable[..., Any]]:
    return [*(weight._backward_hooks or {}).values(), *(weight._post_accumulate_grad_hooks or {}).values()]


@contextmanager
def wrapping_gradient_hooks(weight: Tensor, wrapper: Callable[..., Any]) -> Iterator[None]:
    """Meanwhile `wrapper` is called in place of each hook, with the hook and its argument."""
    tables = filter(None, (weight._backward_hooks, weight._post_accumulate_grad_hooks))
    places = [(table, number, hook) for table in tables for number, hook in table.items()]
    for table, number, hook in places:
        table[number] = partial(wrapper, hook)
    try:
        yield
    finally:
        for table, number, hook in places:
            if number in table:
                table[number] = hook


def remove_hooks(weight: Tensor, numbers: set[int]) -> None:
    for registered in filter(None, (weight._backward_hooks, weight._post_accumulate_grad_hooks)):
        for number in numbers:
            registered.pop(number, None)


def hooks_registered() -> int:
    """A count that rises whenever a hook is registered, on a tensor, a node or anything else."""
    return hooks.RemovableHandle.next_id


def is_in_a_backward_pass() -> bool:
    return torch._C._current_graph_task_id() != -1


def note_autograd_functions(applied: set[bool]) -> None:
    """From now on, each use of an `autograd.Function` adds True. That runs no Python code, which would be compiled."""
    BackwardCFunction.__init__ = staticmethod(partial(applied.add, True))  # type: ignore[method-assign]


function_of: Callable[[Any], Any] = attrgetter("_forward_cls")
"""The `autograd.Function` that has made a node."""


def sparse_pieces(tensor: Tensor) -> list[Tensor]:
    """The indices and values of a sparse tensor. The public methods need it coalesced, which changes its bits."""
    return [tensor._indices(), tensor._values()]


def has_user_attributes(tensor: Tensor) -> bool:
    """Whether a tensor has Python attributes, apart from the notes that `torch.compile` leaves on its outputs."""
    return any(not name.startswith("_dynamo") for name in vars(tensor))


def forward_hooks(module: nn.Module) -> list[Callable[..., Any]]:
    return [*module._forward_pre_hooks.values(), *module._forward_hooks.values()]


def state_dict_hooks(module: nn.Module) -> list[Callable[..., Any]]:
    """Those that run before and after its `state_dict` and its `load_state_dict`."""
    saving = module._state_dict_pre_hooks, module._state_dict_hooks
    loading = module._load_state_dict_pre_hooks, module._load_state_dict_post_hooks
    return [hook for hooks in (*saving, *loading) for hook in hooks.values()]


def is_persistent(module: nn.Module, buffer: str) -> bool:
    """Whether the module's `state_dict` includes this buffer."""
    return buffer not in module._non_persistent_buffers_set


def global_step_hooks() -> tuple[dict[int, Any], dict[int, Any]]:
    """The hooks that run before and after the updates of all optimizers."""
    module = sys.modules[torch.optim.Optimizer.__module__]
    return module._global_optimizer_pre_hooks, module._global_optimizer_post_hooks


def has_step_hooks(optimizer: object) -> bool:
    """Whether a hook runs with its updates: one of its own, or one that is registered for all optimizers."""
    own = (getattr(optimizer, f"_optimizer_step_{when}_hooks", None) for when in ("pre", "post"))
    return any(own) or any(global_step_hooks())


def register_first_post_hook(optimizer: torch.optim.Optimizer, hook: Callable[..., None]) -> hooks.RemovableHandle:
    handle = optimizer.register_step_post_hook(hook)
    optimizer._optimizer_step_post_hooks.move_to_end(handle.id, last=False)  # type: ignore[attr-defined]
    return handle


def without_step_hooks(step: Any) -> Any:
    """An optimizer's `step` as its class defines it, without the wrapper that calls the hooks."""
    while getattr(step, "hooked", False) and hasattr(step, "__wrapped__"):
        step = step.__wrapped__
    return step


def is_wrapped_by_scheduler(optimizer: torch.optim.Optimizer) -> bool:
    """Whether the `step` among its attributes is only the wrapper with which a scheduler notes the calls."""
    step = vars(optimizer).get("step")
    return hasattr(step, "_wrapped_by_lr_sched") and getattr(step, "__wrapped__", None) is type(optimizer).step


def leave_out_steps(scheduler: torch.optim.lr_scheduler.LRScheduler, steps: int) -> None:
    """Counts so many calls of `step`, and sets no rate."""
    scheduler.last_epoch += steps
    scheduler._step_count += steps


TorchDispatchMode = _python_dispatch.TorchDispatchMode
without_function_modes = torch._C.DisableTorchFunction


@cache
def written_arguments(operator: Any) -> list[tuple[int, str]]:
    """The position and the name of each argument that an operator changes in place."""
    arguments = enumerate(operator._schema.arguments)
    return [(place, one.name) for place, one in arguments if one.alias_info and one.alias_info.is_write]


def memory_id(tensor: Tensor) -> int:
    """Equal for tensors that share a storage, even on the meta device. 0 if the tensor has none."""
    return tensor.untyped_storage()._cdata if tensor.layout == torch.strided else 0


def operator_name(operator: Any) -> str:
    return str(operator._schema.name).removeprefix("aten::")


@contextmanager
def without_modes() -> Iterator[None]:
    with torch._C.DisableTorchFunction(), _python_dispatch._disable_current_modes():
        yield


class TensorWithoutValues(Tensor):
    """Has a shape, a type and a device, but no memory. A subclass answers operations in `__torch_dispatch__`."""

    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    def __new__(cls, shape: Any, dtype: torch.dtype, device: torch.device | str) -> Any:
        return Tensor._make_wrapper_subclass(cls, shape, dtype=dtype, device=torch.device(device))


def depth_of_modes() -> tuple[int, int]:
    """How many `TorchFunctionMode`s and `TorchDispatchMode`s are on."""
    return torch._C._len_torch_function_stack(), torch._C._len_torch_dispatch_stack()


def without_top_mode(mode: object) -> AbstractContextManager[object]:
    """Takes this `TorchFunctionMode` off for a while, unless another has been put on top of it."""
    is_on_top = torch.overrides._get_current_function_mode() is mode
    return torch.overrides._pop_mode_temporarily() if is_on_top else nullcontext()


@contextmanager
def wrapping_truncated_normal(wrapper: Callable[..., Tensor]) -> Iterator[None]:
    """`nn.init.trunc_normal_` calls `wrapper`, with the usual function before its arguments."""
    usual = nn.init._no_grad_trunc_normal_
    nn.init._no_grad_trunc_normal_ = partial(wrapper, usual)
    try:
        yield
    finally:
        nn.init._no_grad_trunc_normal_ = usual


TABLES = "_parameters", "_modules", "_buffers"
"""The attributes in which a module keeps what it has registered."""
CALL_OVERRIDE = "_compiled_call_impl"
"""If a module has this attribute, a call of the module calls that instead, and runs none of the module's hooks."""


@contextmanager
def wrapping_autograd_functions(wrapper: Callable[..., Any]) -> Iterator[None]:
    """The `apply` of each `autograd.Function` calls `wrapper`, with the class's name and the usual `apply` first."""
    base: Any = torch.autograd.function._SingleLevelFunction

    def apply(kind: type, /, *arguments: Any, **named: Any) -> Any:
        return wrapper(kind.__name__, super(base, kind).apply, *arguments, **named)

    base.apply = classmethod(apply)
    try:
        yield
    finally:
        del base.apply


def set_data(tensor: Tensor, value: Tensor) -> None:
    """As `tensor.data = value`, also between kinds of device for which PyTorch has no such assignment."""
    if torch._has_compatible_shallow_copy_type(tensor, value):
        tensor.data = value
        return
    other = nn.Parameter(value, tensor.requires_grad) if isinstance(tensor, nn.Parameter) else value
    vars(other).update(vars(tensor))
    torch.utils.swap_tensors(tensor, other)


def is_compiled_module(module: nn.Module) -> bool:
    return "_orig_mod" in module._modules or getattr(module, CALL_OVERRIDE) is not None


def has_backward_hooks(module: nn.Module) -> bool:
    return bool(module._backward_hooks or module._backward_pre_hooks)


def _has_gradient(arguments: Sequence[Any]) -> bool:
    return any(isinstance(one, Tensor) and one.requires_grad for one in arguments)


@contextmanager
def replacing_checkpoints(replacement: Callable[[], AbstractContextManager[None] | None]) -> Iterator[None]:
    """`torch.utils.checkpoint` only calls its function, within what `replacement` returns, unless that is None."""
    module: Any = torch.utils.checkpoint
    usual = module.CheckpointFunction, module._checkpoint_without_reentrant_generator

    def reentrant(function: Callable[..., Any], preserve: bool, *arguments: Any) -> Any:
        if (context := replacement()) is None:
            return usual[0].apply(function, preserve, *arguments)
        # As PyTorch's does, which gives no gradient to anything within it unless an argument needs one.
        with context, nullcontext() if _has_gradient(arguments) else torch.no_grad():
            return function(*arguments)

    def around(context: AbstractContextManager[None]) -> Iterator[None]:
        with context:
            yield

    def other(*arguments: Any, **named: Any) -> Any:
        return usual[1](*arguments, **named) if (context := replacement()) is None else around(context)

    module.CheckpointFunction, module._checkpoint_without_reentrant_generator = SimpleNamespace(apply=reentrant), other
    try:
        yield
    finally:
        module.CheckpointFunction, module._checkpoint_without_reentrant_generator = usual


@contextmanager
def fusing_on_meta() -> Iterator[None]:
    """A fused optimizer would refuse parameters on the meta device."""
    names = vars(sys.modules[torch.optim.Optimizer.__module__])
    usual = names["_get_fused_kernels_supported_devices"]
    names["_get_fused_kernels_supported_devices"] = lambda: [*usual(), "meta"]
    try:
        yield
    finally:
        names["_get_fused_kernels_supported_devices"] = usual


GROUPING = "_group_tensors_by_device_and_dtype"
"""The name of PyTorch's helper for `foreach` code."""


@contextmanager
def grouping_meta_with(device: torch.device) -> Iterator[None]:
    """Makes that helper, which asks for a tensor's device in C++, count the meta device as this one."""
    usual = getattr(torch._C, GROUPING)

    def merged(lists: list[list[Any]], with_indices: bool = False) -> dict[Any, Any]:
        places: dict[Any, list[int]] = {}
        for (where, dtype), (_, own) in usual(lists, True).items():
            key = device if where.type == "meta" else where, dtype
            places[key] = sorted([*places.get(key, ()), *own])
        return {
            key: ([[one[place] for place in own] if one else [] for one in lists], own if with_indices else [])
            for key, own in places.items()
        }

    setattr(torch._C, GROUPING, merged)
    try:
        yield
    finally:
        setattr(torch._C, GROUPING, usual)


def is_compiled(function: object) -> bool:
    """Whether it is from `torch.compile` or TorchScript. Under a dispatch mode it would run with other bits."""
    notes = getattr(function, "__dict__", {})
    is_from_dynamo = "_torchdynamo_orig_callable" in notes and not notes.get("_torchdynamo_disable")
    return is_from_dynamo or isinstance(function, torch.jit.ScriptFunction)


def tracks_statistics(module: nn.Module) -> bool:
    """Whether the module is a batch or instance norm that updates running statistics."""
    return isinstance(module, batchnorm._NormBase) and module.training and module.track_running_stats


def gradient_dtypes(node: object) -> list[torch.dtype]:
    """The types of the gradients that an autograd node takes, or nothing if this PyTorch does not tell."""
    return [metadata.dtype for metadata in getattr(node, "_input_metadata", ())]


def active_modes() -> dict[str, bool]:
    """Which of the thread's modes without a public query are on, by their names in messages."""
    functions = torch.overrides._get_current_function_mode_stack()
    return {
        "the hooks for saved tensors": torch._C._autograd._top_saved_tensors_default_hooks(True) is not None,
        "the TorchFunctionMode": any(not isinstance(mode, _device.DeviceContext) for mode in functions),
        "the TorchDispatchMode": torch._C._len_torch_dispatch_stack() > 0,
    }


def disable_torchscript_profiling() -> None:
    torch._C._set_graph_executor_optimize(False)


def graph_break_errors() -> tuple[type[Exception], ...]:
    """What `torch.compile` raises for code that cannot be one graph. A host's own trouble raises none of these."""
    errors = importlib.import_module("torch._dynamo.exc")
    return errors.Unsupported, errors.UserError


def graph_break_place(error: Exception) -> str:
    """For one of those errors, " at FILE:LINE" if the compiler has noted that."""
    frames = getattr(error, "real_stack", None)
    return f" at {frames[-1].filename}:{frames[-1].lineno}" if frames else ""


def lacks_cpp_compiler(error: Exception) -> bool:
    """Whether that is why `torch.compile` has raised this error."""
    return type(getattr(error, "inner_exception", None)).__name__ == "InvalidCxxCompiler"


def raise_recompile_limit() -> None:
    """Past this many variants of a function, `torch.compile` runs it eagerly, with other bits. The default is 8."""
    config = importlib.import_module("torch._dynamo").config
    config.recompile_limit = config.accumulated_recompile_limit


@cache
def leave_triton_unloaded() -> None:
    """If no GPU is visible, keeps the compiler from importing Triton. That would add 60 MiB to every process."""
    if os.environ.get("CUDA_VISIBLE_DEVICES") == "" and "triton" not in sys.modules:
        sys.modules["triton"] = None  # type: ignore[assignment]
        try:
            importlib.import_module("torch._dynamo")
        finally:
            del sys.modules["triton"]


def correct_compiler(on_random_float: Callable[[bool], None]) -> None:
    """Removes two ways in which `torch.compile` computes something else than the code that it is given.

    It would use the graph of a module without hooks for one that has some. And it would compile for a float32 where
    the code draws a float from Python's `random`, and then pass that kernel the bytes of a float64.

    Traced as a float64, such a number still has the wrong effect on types. So it is a graph break where Unbroken has
    asked for the graph. A job's own `fullgraph=True` would fail at that.
    """
    dynamo = importlib.import_module("torch._dynamo")
    dynamo.config.skip_nnmodule_hook_guards = False
    graph = importlib.import_module("torch._dynamo.output_graph").OutputGraph
    builder = importlib.import_module("torch._dynamo.variables.builder").VariableBuilder
    wrap, compile_graph = builder.wrap_unspecialized_primitive, graph.call_user_compiler

    def wrap_in_full_precision(self: Any, value: object) -> Any:
        if type(value) is not float:
            return wrap(self, value)
        variable = wrap(self, numpy.float64(value))
        variable.raw_value = value
        return variable

    def compile_checked(self: Any, *arguments: Any) -> Any:
        drawn = (one for one in self.graphargs if isinstance(one.source, dynamo.source.RandomValueSource))
        if any(one.fake_tensor.is_floating_point() for one in drawn):
            on_random_float(is_a_break := self.root_tx.f_globals.get("__name__", "").startswith("unbroken."))
            if is_a_break:
                raise dynamo.exc.Unsupported("a float from `random`")
        return compile_graph(self, *arguments)

    builder.wrap_unspecialized_primitive, graph.call_user_compiler = wrap_in_full_precision, compile_checked


class TooManyVariants(SystemExit):
    """No `Exception`, which the compiler's `suppress_errors` would turn into a fallback to eager mode."""


class _VariantLimit:
    """Takes the place of the compiler's own test of its limits."""

    def __init__(self, stop: bool) -> None:
        self.stop = stop
        self.compiled: Counter[int] = Counter()
        """By function, the variants that were made since this process last built a layer."""

    def __call__(self, size: Any, compile_id: Any) -> tuple[bool, str]:
        dynamo = importlib.import_module("torch._dynamo")
        exceeded, name = dynamo.cache_size.exceeds_recompile_limit(size, compile_id)
        if self.stop and exceeded and self.compiled[compile_id.frame_id] >= (limit := getattr(dynamo.config, name)):
            raise TooManyVariants(
                f"torch.compile has reached its {name} of {limit} variants of one function. "
                "It would go on in eager mode, and the bits would then depend on the layout. Raise recompile_limit and "
                "accumulated_recompile_limit of torch._dynamo.config in the job's file, or compile fewer variants."
            )
        self.compiled[compile_id.frame_id] += 1
        return False, ""


def forbid_eager_fallback(stop: bool) -> None:
    """At its limit, `torch.compile` now compiles on, or raises `TooManyVariants` if `stop`.

    Eager mode has other bits, and whether a process reaches the limit depends on the layers that it has had.
    """
    vars(importlib.import_module("torch._dynamo.convert_frame"))["exceeds_recompile_limit"] = _VariantLimit(stop)


def restart_variant_count() -> None:
    """The compiler also counts the variants of layers that are gone, and a layer's every build may need its own."""
    limit = getattr(sys.modules.get("torch._dynamo.convert_frame"), "exceeds_recompile_limit", None)
    if isinstance(limit, _VariantLimit):
        limit.compiled.clear()


def most_compiled_variants() -> int:
    """How many variants of one function a process that trains has compiled since it last built a layer."""
    limit = getattr(sys.modules.get("torch._dynamo.convert_frame"), "exceeds_recompile_limit", None)
    return max(limit.compiled.values(), default=0) if isinstance(limit, _VariantLimit) and limit.stop else 0


def has_compiled() -> bool:
    """Whether this process has given `torch.compile` any function since its latest reset."""
    return bool(getattr(sys.modules.get("torch._dynamo.convert_frame"), "FRAME_COUNTER", 0))


class ShapeHistory:
    """`torch.compile` makes a size dynamic once it has seen it vary. Calls made `apart` have a history of their own."""

    def __init__(self) -> None:
        self._state: object = None

    @contextmanager
    def apart(self) -> Iterator[None]:
        history = vars(importlib.import_module("torch._dynamo.pgo"))
        usual, history["_CODE_STATE"] = history.get("_CODE_STATE"), self._state
        try:
            yield
        finally:
            self._state, history["_CODE_STATE"] = history["_CODE_STATE"], usual


@contextmanager
def compiling_anew(dynamic: bool) -> Iterator[None]:
    """With all sizes dynamic or none. Afterwards the compiler is as in a new process."""
    torch.compiler.reset()
    try:
        with importlib.import_module("torch._dynamo").config.patch(assume_static_by_default=not dynamic):
            yield
    finally:
        torch.compiler.reset()


def gloo_options(device: Any, threads: int, timeout: timedelta) -> Any:
    """Options for `ProcessGroupGloo`, whose public constructor cannot choose the address that it listens on."""
    options = torch.distributed.ProcessGroupGloo._Options()  # type: ignore[attr-defined]
    options._devices, options._threads, options._timeout = [device], threads, timeout
    return options


def log_fatal_errors_only() -> None:
    """Silences PyTorch's C++ log where that is possible. The public TORCH_CPP_LOG_LEVEL is read only at import."""
    with suppress(OSError, ValueError):
        ctypes.c_int.in_dll(ctypes.CDLL("libc10.so"), "FLAGS_caffe2_log_level").value = 3


# Shortcuts.

run_backward: Any = torch.autograd.Variable._execution_engine.run_backward if SHORTCUTS else None
"""Autograd's engine. It takes roots, gradients, keep_graph, create_graph, inputs, allow_unreachable, accumulate."""


def note_writes(storage: torch.UntypedStorage) -> None:
    """Marks memory as copy-on-write, with no copy. PyTorch takes the mark off when anything asks to write there."""
    if SHORTCUTS and storage.resizable():  # If not, an array of NumPy's may share the memory.
        with suppress(RuntimeError):
            torch._lazy_clone(torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage))


def may_have_been_written(storage: torch.UntypedStorage) -> bool:
    """False only if the mark of `note_writes` is still there. It may be called on any version."""
    view = torch.empty(0, dtype=torch.uint8, device=storage.device).set_(storage)
    return not (SHORTCUTS and torch._C._is_cow_tensor(view))  # type: ignore[attr-defined]


def storage_users(storage: torch.UntypedStorage) -> int:
    """How many tensors use this memory."""
    return torch._C._storage_Use_Count(storage._cdata) - 1  # The Python object `storage` counts too.


# The next four return None if a saved tensor has an unpack hook, as in activation checkpointing. Such a hook is the
# user's code, and must not run outside autograd's engine.


def saved_by_addmm(node: Any) -> tuple[Tensor, Sequence[int]] | None:
    """The left factor of `bias + left @ right`, and the strides of the right factor."""
    if node._saved_alpha != 1 or node._raw_saved_mat1.unpack_hook is not None:
        return None
    return node._saved_mat1, node._saved_mat2_sym_strides


def saved_by_mm(node: Any) -> tuple[Tensor, Sequence[int]] | None:
    """The left factor of `left @ right`, and the strides of the right factor."""
    return None if node._raw_saved_self.unpack_hook is not None else (node._saved_self, node._saved_mat2_sym_strides)


def saved_by_embedding(node: Any) -> tuple[Tensor, int, int, bool] | None:
    """A lookup's indices, the table's length, its padding row and `scale_grad_by_freq`. None if it is sparse."""
    if node._saved_sparse or node._raw_saved_indices.unpack_hook:
        return None
    padding = ctypes.c_int64(node._saved_padding_idx).value  # PyTorch gives -1, for none, as an unsigned number.
    return node._saved_indices, node._saved_weight_sym_argsize_0, padding, node._saved_scale_grad_by_freq


def saved_by_convolution(node: Any) -> tuple[Tensor, tuple[Any, ...]] | None:
    """A convolution's input, and the arguments of `aten.convolution_backward` from the weight to the groups."""
    if node._raw_saved_input.unpack_hook or node._raw_saved_weight.unpack_hook:
        return None
    weight = node._saved_weight.detach(), node._saved_bias_sym_sizes_opt
    geometry = node._saved_stride, node._saved_padding, node._saved_dilation, node._saved_transposed
    return node._saved_input, (*weight, *geometry, node._saved_output_padding, node._saved_groups)


def cpu_attention_operators() -> tuple[Any, Any]:
    """What `scaled_dot_product_attention` runs on a CPU, forward and backward."""
    aten = torch.ops.aten
    return aten._scaled_dot_product_flash_attention_for_cpu, aten._scaled_dot_product_flash_attention_for_cpu_backward
