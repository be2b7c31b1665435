"""Tells from a syntax tree whether code may change what certain variables hold, such as a dictionary of loss terms."""

import ast
import builtins
from collections.abc import Iterator, Set

_MUTATORS = {"pop", "popitem", "popleft", "update", "setdefault", "clear", "append", "extend", "insert", "remove"}
_READERS = {"torch", "math", "numpy", "np", *vars(builtins)}


def may_change(code: ast.AST, names: Set[str], scope: ast.AST, module: ast.Module) -> bool:
    """`code` lies within the function `scope`. Calls are followed into the functions of the `module`."""
    functions = {node.name: node for node in ast.walk(module) if isinstance(node, ast.FunctionDef)}
    names = _with_aliases(names, scope)
    containers = _with_aliases(names & set(_containers(scope)), scope)
    waiting, seen = [(code, names)], set[tuple[str, str]]()
    while waiting:
        tree, held = waiting.pop()
        for node in ast.walk(tree):
            if _changed_by(node) in held:
                return True
            if not isinstance(node, ast.Call):
                continue
            if function := functions.get(called := _root(node.func)):
                for parameter in _parameters_given(held, node, function):
                    if (called, parameter) not in seen:
                        seen.add((called, parameter))
                        waiting.append((function, _with_aliases({parameter}, function)))
            elif tree is code and called not in _READERS:  # Code that cannot be seen may change a container.
                given = [*node.args, *(keyword.value for keyword in node.keywords if keyword.arg)]
                if any(isinstance(one, ast.Name) and one.id in containers for one in given):
                    return True
    return False


def _changed_by(node: ast.AST) -> str:
    match node:
        case ast.Call(ast.Attribute(owner, method)) if method in _MUTATORS or method.endswith("_"):
            return _root(owner)
        case ast.Subscript(ctx=ast.Store() | ast.Del()) | ast.Attribute(ctx=ast.Store() | ast.Del()):
            return _root(node)
        case ast.AugAssign() | ast.NamedExpr():
            return _root(node.target)
    return ""


def _root(node: ast.AST) -> str:
    """The `a` of `a.b[c]`. Empty for anything that is computed."""
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return node.id if isinstance(node, ast.Name) else ""


def _assignments(scope: ast.AST) -> Iterator[tuple[str, ast.expr]]:
    for node in ast.walk(scope):
        match node:
            case ast.Assign([ast.Name(name)], value) | ast.AnnAssign(ast.Name(name), value=ast.expr() as value):
                yield name, value


def _with_aliases(names: Set[str], scope: ast.AST) -> Set[str]:
    more = {name for name, value in _assignments(scope) if _root(value) in names}
    return names if more <= names else _with_aliases(more | names, scope)


def _containers(scope: ast.AST) -> Iterator[str]:
    for name, value in _assignments(scope):
        match value:
            case ast.Dict() | ast.DictComp() | ast.List() | ast.ListComp() | ast.Call(ast.Name("dict" | "list")):
                yield name


def _parameters_given(names: Set[str], call: ast.Call, function: ast.FunctionDef) -> list[str]:
    positional = (parameter.arg for parameter in (*function.args.posonlyargs, *function.args.args))
    given = [*zip(positional, call.args, strict=False), *((one.arg, one.value) for one in call.keywords if one.arg)]
    return [parameter for parameter, value in given if _root(value) in names]
