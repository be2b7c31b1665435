"""Finds what a layer's passes use beside the batch and the saved state: variables, files and constant tensors.

A trial of step 1 cannot vouch for these, since they may act only later, as a teacher does whose weight warms up from 0.
"""

import ast
import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from typing import Any, NamedTuple

import numpy
from torch import Tensor, nn
from torch.utils.dlpack import from_dlpack

from unbroken.data.accesses import FileAccesses
from unbroken.data.audit import listening, path_in
from unbroken.data.data_paths import DataPaths, is_of_a_run
from unbroken.data.hashing import hash_block, regular_status
from unbroken.data.job_reads import SETTINGS_SUFFIXES, files_of_settings
from unbroken.data.modules import is_call_for_the_job
from unbroken.data.names import printable
from unbroken.data.pass_files import OF_THE_HOST
from unbroken.data.pins import BLOCK_BYTES
from unbroken.device.host import tensor_digest
from unbroken.errors import JobFailed, Refused
from unbroken.numerics.digests import digest, keyed
from unbroken.numerics.model import Model
from unbroken.numerics.planned_optimizer import optimizer_function
from unbroken.preflight.checks.value_flow import Flow, PassCode
from unbroken.preflight.definitions import Holdings, settings_hashes
from unbroken.preflight.texts.bare_loss import without_metrics
from unbroken.preflight.texts.changes import BARE_LOSS, Constants
from unbroken.preflight.texts.variables import noting_variables
from unbroken.step_number import later_steps
from unbroken.torch_private import is_persistent

_MOST_BYTES = 256 << 20
"""A larger tensor or file counts by this much of its beginning."""
_MOST_NAMES = 1000
_READ_IN_C = (".safetensors", ".h5", ".hdf5", ".parquet", ".arrow", ".onnx", ".db", ".sqlite")


class PassInputs(NamedTuple):
    variables: dict[str, bool]
    """The names that are read, and for each whether a step reads it, and not only a builder or a library."""
    constants: Constants
    """The files, and the weights of modules that are no part of the model."""
    tensors: Constants
    """All other tensors and arrays. Such a one may be a buffer that nothing has filled yet."""
    settings: dict[str, str]
    """`Holdings.settings`, by the name of the holder."""
    only_logged: dict[str, bool]
    """For each text in code that reads variables: whether it names one that is seen to go only into logs."""


@contextmanager
def noting_pass_inputs(model: Model, index: int) -> Iterator[PassInputs]:
    """Goes around the first passes of a layer that has just been built. The result is whole on exit."""
    layer, found, words = model.layers[index], PassInputs({}, {}, {}, {}, {}), set[str]()
    holders: dict[str, object] = {f"layer {index}": layer}
    if index == len(model.job.layers) - 1:
        holders |= {"the loss": model.job.loss, "`optimizer`": optimizer_function(model.job)}
        found.settings[BARE_LOSS] = Holdings(without_metrics(model.job.loss)).settings
    saved = set(map(id, _saved_tensors(layer)))
    for name, holder in holders.items():
        held = Holdings(holder)
        words |= held.words
        found.settings.update(settings_hashes(name, holder, held))
        if held.reads_variables:
            found.variables.update(dict.fromkeys(held.words & os.environ.keys(), True))
            found.only_logged.update(dict.fromkeys(held.words, False))
        for array in (array for key, array in held.arrays.items() if key not in saved):
            kind, table = ("weight", found.constants) if isinstance(array, nn.Parameter) else ("tensor", found.tensors)
            if hashed := _hash_array(array):
                table.setdefault(f"a {kind} that {name} holds", {})[hashed] = f"of shape {list(array.shape)}"
    with _watching(model, words) as passes:
        yield found
    found.variables.update(passes.variables | found.variables)
    for hashed, path in passes.hashed_files(model):
        found.constants.setdefault(f"a file that layer {index} reads", {})[hashed] = printable(path.name)


@contextmanager
def noting_builder_inputs(model: Model, index: int) -> Iterator[PassInputs]:
    """Goes around the building of a layer. Small files of settings are left out, since they are pinned as texts."""
    found = PassInputs({}, {}, {}, {}, {})
    with _watching(model, ()) as builder:
        yield found
    found.variables.update(dict.fromkeys(builder.variables, False))
    for hashed, path in builder.hashed_files(model):
        is_text = path.name.endswith(SETTINGS_SUFFIXES) and files_of_settings(model.job, [str(path)])
        if not (is_text or OF_THE_HOST.match(str(path)) or is_of_a_run(str(path))):
            found.constants.setdefault(f"a file that layer {index}'s builder reads", {})[hashed] = printable(path.name)


def note_logged_variables(model: Model, passes: PassInputs, run: Callable[[], object]) -> None:
    """Completes `passes.only_logged`. `run` repeats the layer's forward pass."""
    if not (names := {name for name, in_a_step in passes.variables.items() if in_a_step}):
        return
    passes.only_logged.update(dict.fromkeys(names, False))
    code = PassCode(run)
    texts = {node.value for one in code.globals for node in ast.walk(one) if isinstance(node, ast.Constant)}
    for name in (names & texts) - Holdings(optimizer_function(model.job)).words:
        passes.only_logged[name] = not Flow(code, [f"${name}"]).acts_at


def files_of_later_steps(model: Model, index: int, forward_at: Callable[[int], object]) -> Constants:
    """A file is compared with what the same step read, and with what was at its path.

    Other `steps` lead to other trials, except for the powers of two.
    """
    words, constants, last = Holdings((model.layers[index], model.job.loss)).words, Constants(), model.job.steps
    for step in sorted({*later_steps(last), *(1 << power for power in range(1, last.bit_length()))}):
        with _watching(model, words) as passes, suppress(JobFailed, Refused):  # It need not suit step 1's inputs.
            forward_at(step)
        for hashed, path in passes.hashed_files(model):
            name = printable(path.name)  # It tells apart two files that began with the same contents.
            for where in (f"in step {step}", f"in step {step} as {name}", f"at {digest(os.fsencode(path))}"):
                constants.setdefault(f"a file that layer {index} reads, {where}", {})[hashed] = name
    return constants


@contextmanager
def _watching(model: Model, words: Iterable[str]) -> Iterator["_Passes"]:
    passes = _Passes(words)
    model.loading, usual = passes.loading, model.loading
    try:
        with listening(passes.on_audit_event), noting_variables() as passes.variables:
            yield passes
    finally:
        model.loading = usual


class _Passes:
    """What the passes read. The loads of their batches are left out, since the data has pins of its own."""

    def __init__(self, words: Iterable[str]) -> None:
        """Python tells nothing of a file that a library opens in C, so those that the `words` name are watched."""
        self.variables: dict[str, bool] = {}
        self._read, self._written, self._is_loading = set[str](), set[str](), False
        self._accesses: FileAccesses | None = None
        if named := [path for word in words for path in _files_at(word) if path.endswith(_READ_IN_C)]:
            with suppress(OSError):
                self._accesses = FileAccesses(named)
        self._statuses = {path: regular_status(path) for path in named}

    @contextmanager
    def loading(self) -> Iterator[None]:
        self._read.update(self._read_in_c())
        before, self._is_loading = dict(self.variables), True
        try:
            yield
        finally:
            self._is_loading = False
            self.variables.clear()
            self.variables.update(before)
            self._read_in_c()

    def on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if (found := path_in(event, arguments)) and found[1]:
            self._written.add(found[0])
        elif found and not (self._is_loading or found[0].endswith(".py")) and is_call_for_the_job():
            self._read.add(found[0])

    def hashed_files(self, model: Model) -> Iterator[tuple[str, Path]]:
        paths = sorted(self._read.union(self._read_in_c()) - self._written)
        for path in filter(DataPaths(model.job).may_be_data, paths) if paths else ():
            if hashed := _hash_file(path):
                yield hashed, Path(path)

    def _read_in_c(self) -> list[str]:
        opened = self._accesses.take() if self._accesses else []
        statuses = ((path, self._statuses[path], regular_status(path)) for path in opened)
        return [path for path, was, now in statuses if was and now and was.st_mtime_ns == now.st_mtime_ns]


def _files_at(word: str) -> list[str]:
    """The file that a string names, or the files in the folder."""
    with suppress(OSError, ValueError):
        if os.path.isdir(word):
            return [os.path.abspath(path) for path in islice(Path(word).iterdir(), _MOST_NAMES)]
        return [os.path.abspath(word)] if os.path.isfile(word) else []
    return []


def _saved_tensors(layer: nn.Module) -> Iterator[Tensor]:
    yield from layer.parameters()
    for module in layer.modules():
        yield from (buffer for name, buffer in module.named_buffers(recurse=False) if is_persistent(module, name))


def _hash_array(array: Any) -> str:
    """Empty for one without plain memory, such as a sparse tensor."""
    with suppress(BufferError, RuntimeError, TypeError, ValueError):
        if array.nbytes > _MOST_BYTES:
            array = array[: max(len(array) * _MOST_BYTES // array.nbytes, 1)]
        if isinstance(array, numpy.ndarray):
            return "" if array.dtype.hasobject else digest(array.tobytes())
        # Through a storage of its own, since one that NumPy has seen can never be resized.
        return "" if array.is_meta else tensor_digest(from_dlpack(array.detach().resolve_conj().resolve_neg()))
    return ""


def _hash_file(path: str) -> str:
    with suppress(OSError):
        if status := regular_status(path):
            blocks = range(min(status.st_size, _MOST_BYTES) // BLOCK_BYTES + 1)
            return str(keyed(status.st_size, *(hash_block(path, number) for number in blocks)))
    return ""
