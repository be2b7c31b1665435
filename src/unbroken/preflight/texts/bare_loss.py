"""Compiles the loss again without its metrics, which a resume may edit. The result is only hashed."""

import ast
import warnings
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import CodeType, FunctionType

from unbroken.preflight.texts.own_code import parse
from unbroken.preflight.texts.slicing import metric_nodes


def without_metrics(loss: object) -> object:
    """The loss itself, if it has no metrics that may be edited."""
    if type(loss) is partial and isinstance(loss.func, FunctionType):
        return partial(_bare_function(loss.func), *loss.args, **loss.keywords)
    return _bare_function(loss) if isinstance(loss, FunctionType) else loss


def _bare_function(loss: FunctionType) -> FunctionType:
    cells = dict(zip(loss.__code__.co_freevars, loss.__closure__ or (), strict=True))
    with suppress(OSError, SyntaxError, KeyError):  # It may have no file, or one that has been edited since.
        code = _bare_code(loss.__code__)
        closure = tuple(cells[name] for name in code.co_freevars)
        bare = FunctionType(code, loss.__globals__, None, loss.__defaults__, closure)
        bare.__kwdefaults__ = loss.__kwdefaults__
        return bare
    return loss


def _bare_code(code: CodeType) -> CodeType:
    """A function is known by the place of the tuple that it returns, since a lambda has no name."""
    tree = parse(Path(code.co_filename).read_bytes())
    metrics, places = set(metric_nodes(tree, is_job_file=False)), set[object]()
    for node in ast.walk(tree):
        if isinstance(node, ast.FunctionDef):
            node.body = [statement for statement in node.body if statement not in metrics]
        elif isinstance(node, ast.Tuple) and not metrics.isdisjoint(node.elts):
            node.elts.pop()
            places.add((node.lineno, node.end_lineno, node.col_offset, node.end_col_offset))
    places &= set(code.co_positions())
    with warnings.catch_warnings(action="ignore"):
        waiting = [compile(tree, code.co_filename, "exec", dont_inherit=True)] if places else []
    while waiting:
        if not places.isdisjoint((found := waiting.pop()).co_positions()):
            return found
        waiting += [one for one in found.co_consts if isinstance(one, CodeType)]
    return code
