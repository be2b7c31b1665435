"""Follows a value through the code of a pass, to see whether it can reach a result or only ever goes into a log.

The value is *marked*, and so is all that is computed from it or assigned under an `if` on it. It reaches a result if a
function returns it to PyTorch or to Unbroken, or if it steers a random draw or a change in place. The code is read, and
never run with made-up values, so a branch that is taken once in a million calls counts like any other.

Objects are told apart only by their classes, and only as `self`. Statements in loops and branches count in any order.
Items are told apart by constant keys, and a function's results by their places, until the whole is passed on.
"""

import ast
import inspect
import linecache
import re
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from functools import cache
from types import CodeType, FrameType, ModuleType, NoneType
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils.data import Dataset

from unbroken.own_modules import is_own_module
from unbroken.preflight.texts.own_code import parse
from unbroken.preflight.texts.slicing import called_name
from unbroken.torch_private import has_compiled, is_in_a_backward_pass

Function = ast.FunctionDef | ast.Lambda
Key = str | tuple[Function, str] | ast.AST
"""A local variable, an expression, or a text: `name` for a global or a closure's variable, `.name` for an attribute of
any object, `attribute_key` for one of a class's objects, and `$NAME` for that text in the code.
"""


@dataclass(frozen=True)
class Item:
    """One item of a dictionary, by its constant key. Or one of several results of a function, by its place."""

    whole: Key
    part: str | int


_DRAWS = re.compile(r".*(rand|seed|shuffle|dropout).*|set_grad_enabled|autocast|save_for_backward")
_CHANGES_IN_PLACE = re.compile(r".*[^_]_|eval|train|setattr|register_.*hook")
RETURN_NOTHING = {"print", "append", "appendleft", "extend", "debug", "info", "warning", "sleep"}
_VIEWS = re.compile(r"(view|reshape|expand)(_as)?|(un)?(flatten|squeeze|bind)|t|transpose|permute|chunk|detach|numpy")
_ONLY_SHOW = {"__repr__", "__str__", "__format__", "extra_repr"}


def attribute_key(kind: type, name: str) -> str:
    return f"{id(kind)}.{name}"


def is_a_draw(call: ast.Call) -> bool:
    return bool(_DRAWS.fullmatch(called_name(call)))


def eagerly() -> AbstractContextManager[object]:
    return torch.compiler.set_stance("force_eager") if has_compiled() else nullcontext()


class PassCode:
    """The job's functions that `run` calls, and those that they name. Of a library, modules and data sets count."""

    def __init__(
        self,
        run: Callable[[], object],
        after_steps: Iterable[Any] = (),
        unread: Collection[str] = (),
        is_reading: Callable[[], bool] = lambda: True,
    ) -> None:
        """Autograd must stay in this thread, as it would not on a GPU.

        The methods `after_steps` are read without being called. The code of the packages `unread` is left out, and
        so is what runs while it is not `is_reading`.
        """
        self._unread, self._is_reading = unread, is_reading
        self.also_unread: set[str] = set()
        """The names of their functions that have run. `super().forward` may be one of those."""
        self.give_nothing: set[Function] = set()
        """The lambdas that only make a call, which has returned None."""
        self._lambdas: dict[CodeType, list[Function]] = {}
        self.globals: dict[Function, dict[str, Any]] = {}
        self.entries: set[Function] = set()
        """The functions that return to code which is not read."""
        self.of_backward: set[Function] = set()
        """Those that have run only in a backward pass."""
        self.arguments: dict[Key, int] = {}
        """The `id` of what each argument held."""
        self.plain_arguments: set[Key] = set()
        """Those that held a text, a number or None, as a setting does."""
        self.classes: dict[Function, type] = {}
        """That of each function's `self`. NoneType if it has had none, or several."""
        self.modules_in_place: set[str] = set()
        """The names of the submodules that overwrite their input."""
        self._seen: set[tuple[CodeType, type]] = set()
        earlier = sys.getprofile()
        sys.setprofile(self._note_call)
        try:
            with eagerly(), torch.autograd.set_multithreading_enabled(False):
                run()
        finally:
            sys.setprofile(earlier)
        self.mentions: set[str] = set()
        self._add_functions_of_other_branches()
        of_the_pass = set(self.globals)
        for method in after_steps:
            unwrapped = inspect.unwrap(method.__func__)
            self._add(unwrapped.__code__, unwrapped.__globals__, type(method.__self__))
        self._add_functions_of_other_branches()
        self.after_the_update = self.globals.keys() - of_the_pass
        nodes = (node for function in self.globals for node in ast.walk(function) if isinstance(node, ast.Attribute))
        self.assigned = {node.attr for node in nodes if isinstance(node.ctx, ast.Store)}
        self.locals = {function: _local_names(function) for function in self.globals}

    def _note_call(self, frame: FrameType, event: str, result: object) -> None:
        if event == "return" and result is None:
            self.give_nothing.update(self._lambdas.get(frame.f_code, ()))
        if event != "call" or not self._is_reading():
            return
        if not self._reads(frame):
            self.also_unread.update([frame.f_code.co_name] if self._unread and _is_read(frame) else [])
            return
        if (code := frame.f_code, kind := type(frame.f_locals.get("self"))) in self._seen:
            return
        self._seen.add((code, kind))
        if issubclass(kind, nn.Module) and code.co_name == "forward":
            children = frame.f_locals["self"].named_children()
            self.modules_in_place.update(name for name, child in children if getattr(child, "inplace", False))
        for function in (functions := self._add(code, frame.f_globals, kind)):
            self.arguments |= {(function, name): id(value) for name, value in frame.f_locals.items()}
            plain = (name for name, value in frame.f_locals.items() if isinstance(value, str | int | float | None))
            self.plain_arguments.update((function, name) for name in plain)
            self.of_backward.update([function] if is_in_a_backward_pass() else [])
            if not (frame.f_back and self._reads(frame.f_back)):
                self.entries.add(function)
            if isinstance(function, ast.Lambda) and isinstance(function.body, ast.Call) and len(functions) == 1:
                self._lambdas[code] = functions

    def _reads(self, frame: FrameType) -> bool:
        return str(frame.f_globals.get("__name__")).partition(".")[0] not in self._unread and _is_read(frame)

    def _add(self, code: CodeType, namespace: dict[str, Any], kind: type) -> list[Function]:
        """Several lambdas may begin in one line."""
        added = []
        for function in functions_in(code.co_filename):
            first_line = min(node.lineno for node in (function, *getattr(function, "decorator_list", ())))
            if first_line == code.co_firstlineno and getattr(function, "name", "<lambda>") == code.co_name:
                self.globals[function] = namespace
                if self.classes.setdefault(function, kind) is not kind:
                    self.classes[function] = NoneType
                added.append(function)
        return added

    def _add_functions_of_other_branches(self) -> None:
        has_run = {getattr(function, "name", "") for function in self.globals}
        waiting = [one for one, namespace in self.globals.items() if is_own_module(namespace.get("__name__"))]
        while waiting:
            namespace = self.globals[function := waiting.pop()]
            names = {getattr(node, "id", None) or getattr(node, "attr", "") for node in ast.walk(function)}
            names |= {"backward"} if "apply" in names else set()
            self.mentions |= names
            for other in functions_in(namespace.get("__file__", "")):
                if isinstance(other, ast.FunctionDef) and other.name in names - has_run and other not in self.globals:
                    self.globals[other] = namespace
                    waiting.append(other)


class Flow:
    """Where the `sources` go in the `code`."""

    def __init__(self, code: PassCode, sources: Iterable[Key | Item], not_run: Collection[ast.AST] = ()) -> None:
        """The statements that have `not_run` count only if a marked value decides whether they do."""
        self._not_run = not_run
        self.stores: set[ast.AST] = set()
        """The expressions that they are stored in."""
        self.acts_at = ""
        """A file and a line at which they reach a result, or "" if there is none."""
        self.kept: set[str] = set()
        """The attributes and globals that they are stored in."""
        self.changes: set[str] = set()
        """The methods through which they change a tensor or a module in place."""
        self.steered_calls: set[str] = set()
        """The names of all that is called only if they have certain values."""
        self.gated: set[ast.If] = set()
        """The branches that they steer only together with another condition, which may be a setting that is off."""
        self._code, self._marked = code, set[Key]()
        self._items: set[Item] = set()
        """What is marked of those keys that may not be marked as a whole."""
        for source in sources:
            self._items.add(source) if isinstance(source, Item) else self._marked.add(source)
        self._mutated: set[Key] = set()
        self._steered: set[Function] = set()
        """The functions that are called under an `if` on a marked value."""
        size = -1
        while size != (size := len(self._marked) + len(self._items) + len(self._mutated) + len(self._steered)):
            self.acts_at, self.changes, self.gated = "", set(), set()
            for self._function in code.globals:
                self._versions: dict[str, str] = {}
                """A local variable that is assigned anew, outside any loop or branch, gets a new name."""
                self._follow_function(self._function, is_steered=False)

    def _follow_function(self, function: Function, is_steered: bool) -> None:
        body = function.body if isinstance(function, ast.FunctionDef) else [ast.Return(function.body)]
        self._follow_block(body, function, is_steered)

    def _follow_block(self, block: Iterable[ast.AST], function: Function, is_steered: bool) -> bool:
        """Returns whether a marked value decides if the code after the block runs."""
        may_leave = False
        for statement in block:
            if statement in self._not_run and not (is_steered or may_leave or self._function in self._steered):
                continue
            may_leave |= self._follow_statement(statement, function, is_steered or may_leave)
        return may_leave

    def _follow_statement(self, statement: ast.AST, function: Function, is_steered: bool) -> bool:
        if isinstance(statement, ast.FunctionDef):
            self._follow_function(statement, is_steered)
            return False
        inner, header = list[ast.AST](), list[ast.AST]()
        for part in ast.iter_child_nodes(statement):
            (inner if isinstance(part, ast.stmt | ast.ExceptHandler | ast.match_case) else header).append(part)
        is_marked = any(map(self._is_marked, header))
        if isinstance(statement, ast.If) and (is_marked or is_steered or self._function in self._steered):
            others = (one for one in _conditions(statement.test) if not self._is_marked(one))
            self.gated.update([statement] if any(ast.unparse(one) != "self.training" for one in others) else [])
        nodes = [node for part in header for node in ast.walk(part)]
        discarded = [node.body for node in nodes if isinstance(node, ast.Lambda)]
        discarded += [statement.value] if isinstance(statement, ast.Expr) else []
        has_condition = any(isinstance(node, ast.IfExp | ast.BoolOp) and self._is_marked(node) for node in nodes)
        for node in (*nodes, statement):
            for target, value in _assignments(node):
                self._assign(target, value, is_steered, _replaces(node, target, self._function))
            if isinstance(node, ast.Call):
                self._follow_call(node, is_steered or has_condition, node in discarded)
            result = node.value if isinstance(node, ast.Return | ast.Yield | ast.YieldFrom) else None
            if result and (is_marked or (is_steered and not _has_one_result(function))):
                self._return_from(function, result, is_steered)
        steers_inner = is_steered or (is_marked and not isinstance(statement, ast.With))
        may_leave = self._follow_block(inner, function, steers_inner)
        if isinstance(statement, ast.Try) and any(map(self._is_marked, statement.body)):  # It may decide what raises.
            may_leave |= self._follow_block(statement.handlers, function, True)
        return may_leave or (is_steered and isinstance(statement, ast.Return | ast.Break | ast.Continue))

    def _assign(self, target: ast.AST, value: ast.AST, is_steered: bool, is_anew: bool) -> None:
        if isinstance(target, ast.Tuple) and isinstance(value, ast.Call) and not _has_a_star(target):
            for place, item in enumerate(target.elts):
                self._store(item, is_steered or self._is_marked(value, place))
            return
        is_marked, base = is_steered or self._is_marked(value), _base_of_view(value)
        base_key = self._key_of_name(base.id) if isinstance(base, ast.Name) else None
        if is_anew and isinstance(target, ast.Name):
            self._versions[target.id] = self._versions.get(target.id, target.id) + "'"
        self._store(target, is_marked)
        if base_key and isinstance(target, ast.Name) and self._key_of_name(target.id) in self._mutated:
            self._marked.add(base_key)  # A change of a view changes its base.
            self._mutated.add(base_key)

    def _return_from(self, function: Function, value: ast.expr, is_steered: bool) -> None:
        name = getattr(function, "name", "<lambda>")
        if function in self._code.give_nothing and isinstance(value, ast.Call) and not self._callees(value):
            return
        if name in _ONLY_SHOW or (isinstance(value, ast.Constant) and value.value is None):
            return
        keys = {self._key_of_name(name), name, f".{name}"}
        if isinstance(value, ast.Tuple) and not (is_steered or _has_a_star(value) or _is_more_than_a_call(function)):
            places = [place for place, result in enumerate(value.elts) if self._is_marked(result)]
            self._items.update(Item(key, place) for key in keys for place in places)
        else:
            self._marked |= keys
        if function is self._function and (function in self._code.entries or name not in self._code.mentions):
            self._act(value)

    def _follow_call(self, call: ast.Call, is_steered: bool, is_discarded: bool) -> None:
        name, receiver = called_name(call), getattr(call.func, "value", None)
        is_steered |= self._function in self._steered
        self.steered_calls.update([name] if is_steered else [])
        if functions := self._callees(call):
            self._steered.update(functions if is_steered else ())
            for function in functions:
                self._pass_arguments(call, function)
        elif not (is_steered or any(map(self._is_marked, (*call.args, *call.keywords)))):
            return
        elif name in ("setattr", "register_buffer") and any(isinstance(one, ast.Constant) for one in call.args[:2]):
            self._keep(f".{one.value!s}" for one in call.args if isinstance(one, ast.Constant))
        elif receiver and is_discarded and not self._library_of(receiver) and (items := updated_items(call)):
            for part, value in items.items():
                self._store(receiver, is_steered or self._is_marked(value), is_mutation=True, part=part)
        elif receiver and self._is_marked(receiver):
            if is_discarded:
                self._store(receiver, True, is_mutation=True)
        elif is_a_draw(call):
            self._act(call)
        elif name.endswith("hook") and call.args and (hooks := self._hooks_that_only_look(call.args[0])):
            self._steered.update(hooks)
        elif _CHANGES_IN_PLACE.fullmatch(name) or self._works_in_place(call):
            self.changes.add(name)
            self._act(call)
        elif receiver and is_discarded and not self._library_of(receiver):
            self._store(receiver, True, is_mutation=True)  # As in `history.append(value)`.

    def _works_in_place(self, call: ast.Call) -> bool:
        """By a keyword, or as `self.act(y)` does if that is a `ReLU(inplace=True)`."""
        is_self_s = self._class_of(getattr(call.func, "value", None)) is not None
        if is_self_s and called_name(call) in self._code.modules_in_place:
            return True
        return any(keyword.arg in ("inplace", "out") for keyword in call.keywords)

    def _hooks_that_only_look(self, hook: ast.expr) -> list[Function]:
        """Empty if the hook may return a gradient."""
        hooks: list[Function] = [hook] if isinstance(hook, ast.Lambda) else [*self._callees(ast.Call(hook, [], []))]
        results = [node.value for one in hooks for node in ast.walk(one) if isinstance(node, ast.Return) and node.value]
        results += [one.body for one in hooks if isinstance(one, ast.Lambda)]
        return hooks if all(isinstance(one, ast.Call) and called_name(one) in RETURN_NOTHING for one in results) else []

    def _pass_arguments(self, call: ast.Call, function: ast.FunctionDef) -> None:
        positional = [one.arg for one in (*function.args.posonlyargs, *function.args.args)]
        positional = positional[positional[:1] in (["self"], ["cls"]) :]
        given = [*zip([*positional, *[None] * len(call.args)], call.args, strict=False)]
        given += [(keyword.arg, keyword.value) for keyword in call.keywords]
        parameters = [node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)]
        for name, value in given:
            is_known = name in parameters and not isinstance(value, ast.Starred)
            if self._is_marked(value):
                self._marked.update((function, str(one)) for one in ([name] if is_known else parameters))
            elif (function, name) in self._mutated:
                self._store(value, True, is_mutation=True)

    def _store(self, target: ast.AST, is_marked: bool, is_mutation: bool = False, part: str | None = None) -> None:
        """In a function that is only called now and then, all that outlives the call is marked."""
        outlives = is_marked or self._function in self._steered
        self.stores.update([target] if outlives else [])
        match target:
            case ast.Tuple(items) | ast.List(items):
                for item in items:
                    self._store(item, is_marked)
            case ast.Subscript(whole, ast.Constant(str(text))) if not isinstance(whole, ast.Subscript):
                self._store(_base_of_view(whole), is_marked, is_mutation=True, part=text)
            case ast.Subscript(ast.Subscript(_, ast.Constant(str())) as item):  # As in `counts["calls"] += 1`.
                self._store(item, is_marked)
            case ast.Subscript(whole) | ast.Starred(whole) | ast.NamedExpr(whole):
                self._store(_base_of_view(whole), is_marked, is_mutation=True)
            case ast.Attribute(owner, name) if outlives and (kind := self._class_of(owner)):
                self._keep([attribute_key(kind, name)], part)
            case ast.Attribute(attr="data" | "grad" | "requires_grad" as name) if outlives:
                self.changes.add(name)
                self._act(target)
            case ast.Attribute(attr=name) if outlives:
                self._keep([f".{name}"], part)
            case ast.Name(name) if name != "self":
                if isinstance(key := self._key_of_name(name), str):
                    self._keep([key] if outlives else [], part)
                elif is_marked:
                    self._mark(key, part)
                if outlives and is_mutation and not isinstance(key, str):
                    self._mutated.add(key)

    def _keep(self, keys: Iterable[str], part: str | None = None) -> None:
        for key in keys:
            self.kept.add(key)
            self._mark(key, part)

    def _mark(self, key: Key, part: str | None) -> None:
        self._marked.add(key) if part is None else self._items.add(Item(key, part))

    def _keys_with(self, part: str | int | None) -> set[Key]:
        """Those whose `part` may be marked. Without one, any part counts. A text and a place may name the same."""
        items = (item for item in self._items if item.part == part or type(item.part) is not type(part))
        return self._marked.union(item.whole for item in items) if self._items else self._marked

    def _is_marked(self, node: ast.AST, part: str | int | None = None) -> bool:
        """With a `part`, the question is only about that item of the node's value."""
        if node in self._marked:
            return True
        match node:
            case ast.Name(name):
                return self._key_of_name(name) in self._keys_with(part)
            case ast.Constant(str(text)):
                return f"${text}" in self._marked
            case ast.Attribute(owner, name):
                return self._is_attribute_marked(owner, name, part) or self._is_marked(owner)
            case ast.Call() | ast.Subscript() if self._is_attribute_marked(None, _attribute_by_text(node)):
                return True
            case ast.Subscript(whole, ast.Constant(str(key) | int(key)) as constant):
                return self._is_marked(whole, key) or self._is_marked(constant)
            case ast.Call(ast.Attribute(whole, "get"), [ast.Constant(str(key)), *_]) if not self._callees(node):
                return self._is_marked(whole, key) or any(map(self._is_marked, (*node.args, *node.keywords)))
            case ast.Call() if called_name(node) in RETURN_NOTHING:
                return False
            case ast.Call(function) if self._callees(node) and called_name(node) not in self._code.also_unread:
                return self._is_marked(function, part)
            case ast.Call(ast.Attribute(owner, name)) if _is_a_stock_method(name):
                return any(map(self._is_marked, (owner, *node.args, *node.keywords)))
        return any(map(self._is_marked, ast.iter_child_nodes(node)))

    def _is_attribute_marked(self, owner: ast.AST | None, name: str, part: str | int | None = None) -> bool:
        if not name or f".{name}" in (marked := self._keys_with(part)):
            return bool(name)
        if kind := self._class_of(owner):
            return any(attribute_key(base, name) in marked for base in kind.__mro__)
        is_a_tensor_s = isinstance(owner, ast.Call) and hasattr(Tensor, name)  # As in `y.max(-1).values`.
        return not is_a_tensor_s and any(isinstance(key, str) and key.endswith(f".{name}") for key in marked)

    def _class_of(self, node: ast.AST | None) -> type | None:
        kind = self._code.classes.get(self._function, NoneType)
        return kind if isinstance(node, ast.Name) and node.id == "self" and kind is not NoneType else None

    def _key_of_name(self, name: str) -> Key:
        is_local = name in self._code.locals[self._function]
        return (self._function, self._versions.get(name, name)) if is_local else name

    def _callees(self, call: ast.Call) -> list[ast.FunctionDef]:
        """The functions that it may call, as far as they are read."""
        name, owner = called_name(call), getattr(call.func, "value", None)
        is_held = isinstance(owner, ast.Attribute | None) or getattr(owner, "id", "") == "self"
        if self._library_of(call.func) or (_is_a_stock_method(name) and not is_held):
            return []
        return [one for one in self._code.globals if isinstance(one, ast.FunctionDef) and one.name == name]

    def _library_of(self, node: ast.AST) -> ModuleType | None:
        """As `torch` is of `torch.cuda.synchronize`."""
        while isinstance(node, ast.Attribute):
            node = node.value
        found = self._code.globals[self._function].get(getattr(node, "id", ""))
        return found if isinstance(found, ModuleType) and not is_own_module(found.__name__) else None

    def _act(self, node: ast.expr) -> None:
        file = str(self._code.globals[self._function].get("__file__")).rpartition("/")[2]
        self.acts_at = self.acts_at or f"line {node.lineno} of {file}"


def _assignments(node: ast.AST) -> Iterator[tuple[ast.AST, ast.AST]]:
    """Each target with its value."""
    match node:
        case ast.Assign([ast.Tuple(targets)], ast.Tuple(values)) if len(targets) == len(values):
            yield from zip(targets, values, strict=True)
        case ast.Assign(targets, value):
            yield from ((target, value) for target in targets)
        case ast.Delete(targets):
            yield from ((target, target) for target in targets)
        case ast.AugAssign(target=target, value=value):
            yield ast.Subscript(target, value), value  # It changes a tensor or a list in place.
        case ast.AnnAssign(target=target, value=ast.expr() as value) | ast.NamedExpr(target, value):
            yield target, value
        case ast.For(ast.Tuple() as target, value) | ast.comprehension(ast.Tuple() as target, value):
            yield target, ast.Starred(value)  # Any item of the value, and not the value itself.
        case ast.For(target, value) | ast.comprehension(target, value) | ast.withitem(value, ast.expr() as target):
            yield target, value


def updated_items(call: ast.Call) -> dict[str, ast.expr]:
    """What `update(mean=...)` or `update({"mean": ...})` sets. Empty for another call, or if a key is computed."""
    items: list[tuple[object, ast.expr]] = [(keyword.arg, keyword.value) for keyword in call.keywords]
    for argument in call.args:
        if not isinstance(argument, ast.Dict):
            return {}
        keys = (key.value if isinstance(key, ast.Constant) else None for key in argument.keys)
        items += zip(keys, argument.values, strict=True)
    is_known = called_name(call) == "update" and all(isinstance(key, str) for key, _ in items)
    return {str(key): value for key, value in items} if is_known else {}


def _conditions(test: ast.expr) -> list[ast.expr]:
    """All that must hold."""
    return test.values if isinstance(test, ast.BoolOp) and isinstance(test.op, ast.And) else [test]


def _has_a_star(values: ast.Tuple) -> bool:
    return any(isinstance(value, ast.Starred) for value in values.elts)


def _is_more_than_a_call(function: Function) -> bool:
    """Whether its caller may get something else than what it returns: from a generator, or from a decorator."""
    decorators = {ast.unparse(one) for one in getattr(function, "decorator_list", ())}
    yields = any(isinstance(node, ast.Yield | ast.YieldFrom) for node in ast.walk(function))
    return yields or not decorators <= {"staticmethod", "classmethod", "torch.no_grad()"}


def _replaces(statement: ast.AST, target: ast.AST, function: Function) -> bool:
    """Whether no code can read the variable's earlier value after this assignment, nor the new value before it."""
    if not (isinstance(statement, ast.Assign) and isinstance(function, ast.FunctionDef) and statement in function.body):
        return False
    inner = [node for node in ast.walk(function) if isinstance(node, Function) and node is not function]
    captured = {node.id for one in inner for node in ast.walk(one) if isinstance(node, ast.Name)}
    return statement.targets == [target] and isinstance(target, ast.Name) and target.id not in captured


def _base_of_view(node: ast.AST) -> ast.AST:
    """`y` for `y[:, :4].view(-1)`."""
    match node:
        case ast.Subscript(inner) | ast.Attribute(inner, "T" | "mT" | "data"):
            return _base_of_view(inner)
        case ast.Call(ast.Attribute(inner, name)) if _VIEWS.fullmatch(name):
            return _base_of_view(inner)
    return node


def _has_one_result(function: Function) -> bool:
    """Whether it ends by returning a variable, and returns only that one. An early return may then just skip a log."""
    match function:
        case ast.FunctionDef(body=[*_, ast.Return(ast.Name(name))]):
            results = (node.value for node in ast.walk(function) if isinstance(node, ast.Return))
            return all(getattr(result, "id", "") == name for result in results)
    return False


def _attribute_by_text(node: ast.AST) -> str:
    """The name in `getattr(x, "name")`, `vars(x)["name"]` or `x.__dict__.get("name")`. Otherwise ""."""
    match node:
        case ast.Call(ast.Name("getattr"), [_, ast.Constant(name), *_]):
            return str(name)
        case ast.Subscript(table, ast.Constant(name)) | ast.Call(ast.Attribute(table), [ast.Constant(name), *_]):
            return str(name) if re.fullmatch(r"vars\(.*|.*\.__dict__", ast.unparse(table)) else ""
    return ""


def _is_a_stock_method(name: str) -> bool:
    """A meter may have a `sum` or a `mean` too, which is not what `y.sum()` calls."""
    return hasattr(Tensor, name) or hasattr(list, name)


def _is_read(frame: FrameType) -> bool:
    module = str(frame.f_globals.get("__name__"))
    if module.partition(".")[0] == "unbroken":
        return False
    if module.partition(".")[0] == "torch":
        return frame.f_code.co_name == "forward"
    return is_own_module(module) or isinstance(frame.f_locals.get("self"), nn.Module | Dataset)


def functions_in(path: str) -> list[Function]:
    linecache.checkcache(path)
    return _functions_of("".join(linecache.getlines(path)))


@cache
def _functions_of(source: str) -> list[Function]:
    return [node for node in ast.walk(parse(source)) if isinstance(node, Function)]


def _local_names(function: Function) -> set[str]:
    """With those of the functions within it."""
    nodes = list(ast.walk(function))
    names = {node.arg for node in nodes if isinstance(node, ast.arg)}
    names |= {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)}
    return names - {name for node in nodes if isinstance(node, ast.Global | ast.Nonlocal) for name in node.names}
