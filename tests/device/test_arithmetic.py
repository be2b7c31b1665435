"""Arithmetic is set for a whole process before it starts, so each check runs in a process of its own."""

import json
import os
import subprocess
import sys
from typing import Any

import pytest
import torch

from unbroken.device.arithmetic import Arithmetic, environment
from unbroken.device.cpu import kernels
from unbroken.errors import Refused

PORTABLE = Arithmetic("portable")
needs_avx2 = pytest.mark.skipif(not torch.cpu.get_capabilities().get("avx2"), reason="portable needs AVX2")

# Intel (family 6, model 207) and AMD (family 26) both gave these. See journal/portable-arithmetic.md.
RECORDED_LIBRARY = "torch 2.13.0+cpu (cf30153c), numpy 2.4.6"
RECORDED = {
    "matrix products": "5190e1f1",
    "exp, log and the like": "361df00e",
    "square roots": "f542304a",
    "sums and norms": "83e18318",
    "convolutions": "f2b03332",
}


def in_process(check: str, variables: dict[str, str]) -> Any:
    done = subprocess.run([sys.executable, __file__, check], env=os.environ | variables, capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (0, "")
    return json.loads(done.stdout)


def test_the_environment_is_known_before_the_libraries_load() -> None:
    code = "import sys, unbroken.device.arithmetic; assert not {'torch', 'numpy'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


@needs_avx2
@pytest.mark.skipif(kernels.library() != RECORDED_LIBRARY, reason="recorded with other builds")
def test_portable_gives_the_bits_recorded_on_other_processors() -> None:
    assert RECORDED.items() <= in_process("probe", environment(PORTABLE)).items()


def test_the_probe_ignores_and_keeps_the_global_seed() -> None:
    with torch.random.fork_rng():
        first = kernels.probe_kernels()
        state = torch.manual_seed(123).get_state()
        assert kernels.probe_kernels() == first
        assert torch.equal(torch.get_rng_state(), state)


@needs_avx2
def test_portable_refuses_a_process_that_started_without_its_variables() -> None:
    assert "MKL_CBWR" in in_process("refusal", environment(PORTABLE) | {"MKL_CBWR": "AUTO"})


@needs_avx2
def test_portable_gemms_are_right_and_ignore_where_their_inputs_lie() -> None:
    in_process("gemms", environment(PORTABLE))


def probe() -> dict[str, str]:
    kernels.configure(PORTABLE)
    return kernels.probe_kernels()


def refusal() -> str:
    with pytest.raises(Refused) as caught:
        kernels.configure(PORTABLE)
    return str(caught.value)


def replaced_operations(dtype: torch.dtype) -> list[torch.Tensor]:
    torch.manual_seed(0)
    x, weight = (torch.randn(shape).to(dtype).requires_grad_() for shape in [(3, 67, 91), (53, 91)])
    square = x[0].float() @ x[0].float().T + torch.eye(67)
    results = [
        torch.nn.functional.linear(x, weight, weight[:, 0]),
        torch.addmm(weight[:, 0], x[0], weight.T, beta=0.5, alpha=2),
        x @ x.mT,
        x[0, :, ::2] @ x[1, :1, ::2].expand(99, -1).T,
        x[0, :0] @ weight.T,
        torch.linalg.cholesky(square, upper=True).to(dtype),
    ]
    return [*results, *torch.autograd.grad(sum(y.sum() for y in results), [x, weight])]


def gemms() -> None:
    tolerances = {torch.float32: 1e-3, torch.float64: 1e-3, torch.bfloat16: 0.1}
    stock = {dtype: replaced_operations(dtype) for dtype in tolerances}
    kernels.configure(PORTABLE)
    for dtype, tolerance in tolerances.items():
        torch.testing.assert_close(replaced_operations(dtype), stock[dtype], rtol=tolerance, atol=tolerance)
    x = torch.randn(67, 333)
    for offset in range(16):
        moved = torch.empty(offset + x.numel())[offset:].view_as(x).copy_(x)
        assert torch.equal(moved @ x.T, x @ x.T)
    with pytest.raises(RuntimeError, match="cannot be multiplied"):
        x @ x


if __name__ == "__main__":
    print(json.dumps(globals()[sys.argv[1]]()))
