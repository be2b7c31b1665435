"""The rule that a layer acts on nothing outside the job: no clock, no file that changes, and no other layer's global.

Each of those may still go into a log. value_flow.py tells the two apart. The data set and `collate` are left out, since
what they return is pinned.
"""

import ast
import datetime
import os
import re
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from types import BuiltinFunctionType, ModuleType
from typing import Any

import msgspec

from unbroken.data.pass_files import text_of_line
from unbroken.errors import Refused
from unbroken.job import Job, way_on
from unbroken.numerics.after_step import has_after_step
from unbroken.numerics.model import Model
from unbroken.numerics.names import LOADING
from unbroken.preflight.checks.leftovers import Leftovers
from unbroken.preflight.checks.shared_globals import GlobalUses, global_uses, overlaps
from unbroken.preflight.checks.value_flow import Flow, Function, Item, Key, PassCode
from unbroken.preflight.texts.slicing import called_name

_COUNTING = ("time", "monotonic", "perf_counter", "process_time", "thread_time")
_CLOCKS = [getattr(time, name + unit) for name in (*_COUNTING, "clock_gettime") for unit in ("", "_ns")]
_NOW_BY_DEFAULT = {time.localtime: 0, time.gmtime: 0, time.ctime: 0, time.asctime: 0, time.strftime: 1}
"""With no more than so many arguments, these read the clock too."""
_NOW = {"now", "utcnow", "today"}
_READS_A_FILE = re.compile(r"open|read_(text|bytes|csv|json)|loadtxt|genfromtxt|fromfile")
_LISTS_FILES = {"glob", "iglob", "rglob", "listdir", "iterdir"}
_WRITES_A_FILE = re.compile(r"save(z.*|txt|_file)?|dump|tofile|to_(csv|json)|copyfile|.*download.*")
"""A plain `write` may be to a log. If it is to the very file, the steps see that."""
_NOT_READ = ("torch", "transformers", "peft")
"""Their layers use none of these, and to parse them would slow every start."""


class Outside(msgspec.Struct, frozen=True):
    """What one layer's code has to do with things outside it."""

    globals: GlobalUses = GlobalUses()
    reads: dict[str, bool] = {}
    """By the `text_of_line` that reads a file: whether its contents can reach a result."""
    asks: tuple[str, ...] = ()
    """The lines whose result depends on whether a file exists. One that then writes a file keeps a cache."""


def check_outside(model: Model, index: int, run: Callable[[], object]) -> Outside:
    """`run` repeats one pass of the layer."""
    owners = [module for module in model.layers[index].modules() if has_after_step(module)]
    with model.calls.noting() as call_name:
        after_steps = [module.after_step for module in owners]
        code = PassCode(run, after_steps, _NOT_READ, is_reading=lambda: call_name[0] not in ("", *LOADING))
    uses = global_uses(code, run)
    buffers = {name for owner in owners for module in owner.modules() for name, _ in module.named_buffers("", False)}
    name = model.name(index) + " or the loss" * (index == len(model.job.layers) - 1)

    def result_of(flow: Flow) -> str:
        written = sorted(buffers.intersection(key.rpartition(".")[2] for key in flow.kept))
        return f"a result in {flow.acts_at}" if flow.acts_at else f"the buffer `{written[0]}`" if written else ""

    def refuse_clock(called: str, source: Key | Item) -> None:
        if called not in model.job.unchecked and (result := result_of(Flow(code, [source]))):
            raise Refused(
                f"{name} cannot be made exact: it reads the clock with `{called}`, and that can reach {result}. No "
                "other run would have the same bits. Decide by the input or by `current_step()`. "
                + _way_on(model.job, called)
            )

    reads: dict[str, bool] = {}
    asks: set[str] = set()
    for function, call in _calls_in(code):
        namespace, called = code.globals[function], called_name(call)
        is_checked = called not in model.job.unchecked
        is_a_load = called == "load" and _value_of(call.func, function, namespace) is not None
        is_a_read = is_a_load or bool(_READS_A_FILE.fullmatch(called))
        if _is_a_clock(call, function, namespace):
            refuse_clock(called, call)
        elif is_a_read or called in _LISTS_FILES or _asks_for_a_file(call, function, namespace):
            result = result_of(flow := Flow(code, [call]))
            is_a_cache = any(map(_WRITES_A_FILE.fullmatch, flow.steered_calls))
            is_a_cache |= called in _LISTS_FILES and any(one.startswith("write") for one in flow.steered_calls)
            if result and is_checked and (is_a_read or not is_a_cache) and function in code.after_the_update:
                raise Refused(
                    f"{name} cannot be made exact: `after_step` reads a file with `{called}`, and that can reach "
                    f"{result} after the step has counted. Read the file in `__init__`. " + _way_on(model.job, called)
                )
            for line in range(call.lineno, (call.end_lineno or call.lineno) + 1):
                text = text_of_line(namespace.get("__file__", ""), line)
                if is_a_read:
                    reads[text] = bool(result) or reads.get(text, False)
                if result and is_checked and not is_a_cache:
                    asks.add(text)
    for called, source in _held_clocks(code, Leftovers(model, index, run)):
        refuse_clock(called, source)
    for place, where in (flag for flag in uses.flags if flag[0][0] not in model.job.unchecked):
        raise Refused(
            f"{name} cannot be made exact: it sets the global `{place[0]}` only for some inputs, and that can reach a "
            f"result of later passes in {where}. Each worker has its own. Set it in every pass, or pass it on as "
            "one more output. " + _way_on(model.job, place[0])
        )
    return Outside(uses, reads, tuple(sorted(asks)))


def logged_reads(layers: Sequence[Outside]) -> tuple[str, ...]:
    """For `JobProfile.logged_reads`."""
    acting = {text for layer in layers for text, acts in layer.reads.items() if acts}
    return tuple(sorted({text for layer in layers for text in layer.reads} - acting))


def asking_lines(layers: Sequence[Outside]) -> tuple[str, ...]:
    """For `JobProfile.asking_lines`."""
    return tuple(sorted({text for layer in layers for text in layer.asks}))


def refuse_shared_globals(job: Job, layers: dict[str, Outside]) -> None:
    """`layers` are by name. A layer that may write a global itself, as it would a cache, needs no other's."""
    for writer, path in ((name, path) for name, layer in layers.items() for path in layer.globals.written):
        for reader, uses in ((name, layer.globals) for name, layer in layers.items()):
            if path[0] in job.unchecked or any(overlaps(path, own) for own in uses.written):
                continue
            for line in (line for read, line in uses.acted_on if overlaps(path, read)):
                raise Refused(
                    f"{reader} cannot be made exact: the global `{path[0]}` can reach a result in {line}, and {writer} "
                    "sets it by its input. The two may run on different workers. Pass the value on as one more "
                    "output. " + _way_on(job, path[0])
                )


def _way_on(job: Job, name: str) -> str:
    return f"If it changes no result that you rely on, {way_on('unchecked', [*job.unchecked, name])}."


def _calls_in(code: PassCode) -> Iterator[tuple[Function, ast.Call]]:
    return ((one, node) for one in code.globals for node in ast.walk(one) if isinstance(node, ast.Call))


def _asks_for_a_file(call: ast.Call, function: Function, namespace: dict[str, Any]) -> bool:
    """Many a model has a helper `exists(value)`, which only compares with None."""
    called = _value_of(call.func, function, namespace)
    is_of_a_path = called_name(call) in ("exists", "is_file", "is_dir") and not call.args
    return is_of_a_path or any(called is one for one in (os.path.exists, os.path.isfile, os.path.isdir))


def _held_clocks(code: PassCode, reach: Leftovers) -> Iterator[tuple[str, Key | Item]]:
    """The clocks that the layer holds or passes on uncalled, each with its name."""
    yield from reach.holding(code, _is_a_clock_function)
    for function, namespace in code.globals.items():
        called = {node.func for node in ast.walk(function) if isinstance(node, ast.Call)}
        for node in (node for node in ast.walk(function) if isinstance(node, ast.Attribute) and node not in called):
            if _is_a_clock_function(_value_of(node, function, namespace)):
                yield node.attr, node


def _is_a_clock_function(value: object) -> bool:
    if type(value) is partial:
        return _is_a_clock_function(value.func)
    if type(value) is not BuiltinFunctionType:
        return False
    is_of_a_date = isinstance(kind := value.__self__, type) and issubclass(kind, datetime.date)
    return value.__name__ in _NOW if is_of_a_date else value in _CLOCKS


def _is_a_clock(call: ast.Call, function: Function, namespace: dict[str, Any]) -> bool:
    called, name = _value_of(call.func, function, namespace), called_name(call)
    if called is None:  # It may be held in an attribute or a closure.
        return name in (*_COUNTING, *_NOW, "clock") and not (call.args or call.keywords)
    is_of_a_date = isinstance(kind := getattr(called, "__self__", None), type) and issubclass(kind, datetime.date)
    if is_of_a_date or name in _NOW:
        return getattr(called, "__name__", "") in _NOW
    by_default = (clock for clock, most in _NOW_BY_DEFAULT.items() if len(call.args) <= most)
    return any(called is clock for clock in (*_CLOCKS, *by_default))


def _value_of(node: ast.AST, function: Function, namespace: dict[str, Any]) -> object:
    """What a name such as `time.monotonic` stands for, if it leads through modules and classes. Otherwise None."""
    if isinstance(node, ast.Attribute):
        owner = _value_of(node.value, function, namespace)
        return getattr(owner, node.attr, None) if isinstance(owner, ModuleType | type) else None
    if not isinstance(node, ast.Name):
        return None
    for statement in (one for one in ast.walk(function) if isinstance(one, ast.Import | ast.ImportFrom)):
        for alias in (alias for alias in statement.names if (alias.asname or alias.name) == node.id):
            if isinstance(statement, ast.Import):
                return sys.modules.get(alias.name)
            return getattr(sys.modules.get(statement.module or ""), alias.name, None)
    return namespace.get(node.id)
