"""PyTorch's private API is used in torch_private.py only, and a PyTorch without it is refused."""

import ast
import re
from collections.abc import Iterator
from pathlib import Path

import pytest
import torch
from torch.torch_version import TorchVersion

from unbroken import torch_private
from unbroken.errors import Refused

PRIVATE_MODULE = Path(torch_private.__file__)
NOT_PYTORCHS = {"_asdict", "_current_frames", "_exit", "_fields", "_replace"}
"""Underscore names of the standard library."""


def is_private(name: str) -> bool:
    return name.startswith("_") and not name.endswith("__")


def is_own_attribute(node: ast.Attribute) -> bool:
    return ast.unparse(node.value) in ("self", "cls", "super()")


def private_uses(source: str) -> Iterator[str]:
    """The underscore names that a module uses on other objects without defining them, or imports from PyTorch."""
    nodes = list(ast.walk(ast.parse(source)))
    defined = {node.attr for node in nodes if isinstance(node, ast.Attribute) and is_own_attribute(node)}
    defined |= {node.name for node in nodes if isinstance(node, ast.FunctionDef)}
    for node in nodes:
        names = []
        match node:
            case ast.Attribute(attr=name) if name not in defined:
                names = [name]
            case ast.Import() | ast.ImportFrom() if re.match(r"\w+ torch\b", ast.unparse(node)):
                names = re.findall(r"\w+", ast.unparse(node))
            case ast.Call(args=arguments) if re.search(r"attr(getter)?$|import_module$", ast.unparse(node.func)):
                names = [
                    word for one in arguments if isinstance(one, ast.Constant) for word in str(one.value).split(".")
                ]
            case ast.Constant(value=str(text)) if "libc10" in text:
                yield text
        yield from (name for name in names if is_private(name) and name not in NOT_PYTORCHS)


def test_no_other_module_uses_a_private_name() -> None:
    others = [path for path in PRIVATE_MODULE.parent.rglob("*.py") if not path.name.endswith("_private.py")]
    assert {str(path): found for path in others if (found := list(private_uses(path.read_text())))} == {}


@pytest.mark.parametrize(
    "source",
    [
        "tensor._version",
        "torch._C.anything()",
        "import torch._dynamo",
        "from torch.utils._pytree import tree_leaves",
        "from torch.nn.modules.batchnorm import _NormBase",
        "getattr(node, '_input_metadata', ())",
        "importlib.import_module('torch._dynamo')",
        "ctypes.CDLL('libc10.so')",
    ],
)
def test_the_search_finds_each_kind_of_use(source: str) -> None:
    assert list(private_uses(source))


def test_an_old_pytorch_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    torch_private.check_version()
    monkeypatch.setattr(torch, "__version__", TorchVersion("2.9.1"))
    with pytest.raises(Refused, match=r"needs PyTorch 2\.11 or later"):
        torch_private.check_version()


def test_a_pytorch_without_a_needed_name_is_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delattr(torch._C, "_len_torch_dispatch_stack")
    with pytest.raises(Refused, match=r"cannot keep a run exact .*_len_torch_dispatch_stack"):
        torch_private.check_version()
