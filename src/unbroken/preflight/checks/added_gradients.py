"""Reads a hook or a `backward` of the job's, to see whether it gives zero whenever its gradients are zero.

Then no input can make it add a loss of its own, and one trial vouches for all passes. Other code is tried in each pass.
"""

import ast
import re
from collections.abc import Collection

from unbroken.preflight.checks.value_flow import RETURN_NOTHING, Function, PassCode
from unbroken.preflight.texts.slicing import called_name

_ADDS = re.compile(r"(add|sub|lerp|fill|masked_fill|index_|scatter|copy|where|cat|stack|pad|max|min).*")
"""Functions whose result is zero only if all their arguments are."""
_NEVER_ZERO = re.compile(r"((new_)?(ones|full)|exp(?!and)|cos|sigmoid|softmax|softplus).*")
_NO_LOSS = re.compile(r"(new_)?(zeros|empty|rand|normal).*")
"""Noise is no loss, and what a kernel writes into empty memory cannot be read here."""
_DEEPEST = 4


def may_add_a_gradient(code: PassCode) -> bool:
    """Of the functions that autograd has called."""
    return not all(_gives_zero(code, one, _parameters(one)) for one in code.entries & code.of_backward)


def _parameters(function: Function) -> list[str]:
    """Without the context of an autograd function."""
    names = [node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)]
    return [name for name in names[getattr(function, "name", "") == "backward" :] if name != "self"]


def _gives_zero(code: PassCode, function: Function, given: Collection[str], depth: int = 0) -> bool:
    """Whether it returns only zeros or None, and adds to no gradient in place, if the `given` arguments are zero."""

    def is_zero(node: ast.AST | None) -> bool:
        match node:
            case None | ast.Constant(None | 0):
                return True
            case ast.Name(name):
                return name in zeros
            case ast.BinOp(left, ast.Mult() | ast.MatMult(), right):
                return is_zero(left) or is_zero(right)
            case ast.BinOp(left, ast.Add() | ast.Sub(), right) | ast.IfExp(_, left, right):
                return is_zero(left) and is_zero(right)
            case ast.BinOp(inner) | ast.UnaryOp(_, inner) | ast.Subscript(inner) | ast.Attribute(inner):
                return is_zero(inner)
            case ast.Tuple(items) | ast.List(items):
                return all(map(is_zero, items))
            case ast.Starred(inner) | ast.GeneratorExp(inner) | ast.ListComp(inner):
                return is_zero(inner)
            case ast.Call():
                return is_call_zero(node, called_name(node))
        return False

    def is_call_zero(call: ast.Call, name: str) -> bool:
        if helpers := [one for one in code.globals if getattr(one, "name", "") == name and one is not function]:
            passed = {one for one, value in zip(_parameters(helpers[0]), call.args, strict=False) if is_zero(value)}
            return depth < _DEEPEST and _gives_zero(code, helpers[0], passed, depth + 1)
        if name in RETURN_NOTHING or _NO_LOSS.fullmatch(name):
            return True
        operands = [*call.args, *(keyword.value for keyword in call.keywords)]
        is_of_a_zero = isinstance(call.func, ast.Attribute) and is_zero(call.func.value)
        if _ADDS.fullmatch(name):
            return all(map(is_zero, operands[name.startswith(("where", "masked_fill")) :]))
        return not _NEVER_ZERO.fullmatch(name) and (is_of_a_zero or any(map(is_zero, operands)))

    # Each variable counts as zero, until some statement turns out to give it another value.
    changes = [change for node in ast.walk(function) for change in _changes(node)]
    zeros = {name for name, _ in changes}.difference(_parameters(function)).union(given)
    while others := {name for name, value in changes if name in zeros and not is_zero(value)}:
        zeros -= others
    results = [node.value for node in ast.walk(function) if isinstance(node, ast.Return)]
    results += [function.body] if isinstance(function, ast.Lambda) else []
    return all(map(is_zero, results)) and zeros.issuperset(given)


def _changes(node: ast.AST) -> list[tuple[str, ast.AST]]:
    """The variables that a statement sets, or adds to, each with the value."""
    match node:
        case ast.Assign(targets, value):
            pass
        case ast.AugAssign(target, ast.Add() | ast.Sub(), value) | ast.comprehension(target, value):
            targets = [target]
        case ast.Expr(ast.Call(ast.Attribute(target, name)) as value) if name.endswith("_"):
            targets = [target]
        case _:
            return []
    items = [item for target in targets for item in getattr(target, "elts", [target])]
    variables = (item.value if isinstance(item, ast.Subscript) else item for item in items)
    return [(variable.id, value) for variable in variables if isinstance(variable, ast.Name)]
