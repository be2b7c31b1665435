"""Compiles the kernels for sm_90 with no GPU, and checks what the interpreter cannot show."""

import re
from typing import Any

import triton
from triton.backends.compiler import GPUTarget
from triton.compiler import ASTSource

from unbroken.device.cuda import kernels

CONSTANTS = {"BLOCK": kernels._BLOCK, "PROGRAMS": kernels._HASH_PROGRAMS}
VARIANTS = [
    *((kernels.add_kernel, f"*{kind} *i64 *i64 fp32 i64 i64 i32", 8) for kind in ("fp32", "bf16")),
    *((kernels.squares_kernel, f"*{kind} *fp64 i64", 4) for kind in ("fp32", "i64")),
    *((kernels.scale_kernel, f"*{kind} *fp32 i64 i32", 8) for kind in ("fp32", "i64")),
    (kernels.check_kernel, "*i64 *i32 *i64 i64 i64", 8),
    (kernels.hash_kernel, "*i64 *i64", 4),
]


def compiled(kernel: Any, types: list[str], warps: int) -> dict[str, Any]:
    """As for arguments that are all multiples of 16."""
    constants = {name: value for name, value in CONSTANTS.items() if name in kernel.arg_names}
    signature = dict(zip(kernel.arg_names, types, strict=False)) | dict.fromkeys(constants, "constexpr")
    aligned = {
        (place,): [["tt.divisibility", 16]]
        for place, (parameter, kind) in enumerate(zip(kernel.params, types, strict=False))
        if kind != "fp32" and not (parameter.do_not_specialize or parameter.do_not_specialize_on_alignment)
    }
    source = ASTSource(kernel, signature, constants, aligned)
    return triton.compile(source, GPUTarget("cuda", 90, 32), {"num_warps": warps}).asm


assert {kernel.__name__ for kernel, _, _ in VARIANTS} == {name for name in vars(kernels) if name.endswith("_kernel")}
for kernel, types, warps in VARIANTS:
    code = compiled(kernel, types.split(), warps)
    assert code["cubin"] and ".ftz" not in code["ptx"], f"{kernel.__name__} flushes denormal numbers to zero"
    if kernel is kernels.squares_kernel:
        assert set(re.findall(r"sizePerThread = \[(\d+)\]", code["ttgir"])) == {"1"}, "The order of a norm may vary"
