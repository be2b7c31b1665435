"""Unbroken's GEMM cannot be uninstalled from a process, so each test runs it in a subprocess."""

import itertools
import math
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
from torch import Tensor

from tests.support.harness import JOBS, bits_of, sets, unbroken
from unbroken.device.cpu import gemm
from unbroken.device.host import tensor_digest

pytestmark = pytest.mark.skipif(
    gemm._native is None or not torch.cpu.get_capabilities().get("avx2"), reason="needs AVX2 and a C compiler"
)
OWN, STOCK = {"UNBROKEN_PRODUCTS": "own"}, {"UNBROKEN_PRODUCTS": "stock"}
ROOT = JOBS.parent.parent
GPT = (ROOT / "examples" / "gpt.py", "--json", *sets(blocks=2, width=64, sequence=40, batch=8))


def test_results_are_right_and_the_same_with_either_width_of_vector() -> None:
    words, widths = [sys.executable, "-m", __name__], ({}, {"ATEN_CPU_CAPABILITY": "avx2"})
    assert len({subprocess.check_output(words, env=os.environ | OWN | one, cwd=ROOT) for one in widths}) == 1


def test_a_run_has_the_bits_of_the_reference_and_is_not_resumed_with_another_gemm(tmp_path: Path) -> None:
    words = ("run", *GPT, "--dir", tmp_path / "run", "--workers", 2, "--stages", 2)
    run = unbroken(*words, *sets(steps=3), env=OWN)
    reference = unbroken("reference", *GPT, "--dir", tmp_path / "reference", *sets(steps=3), env=OWN)
    assert bits_of(run.events) == bits_of(reference.events)
    assert "Unbroken's matrix product" in unbroken(*words, *sets(steps=4), env=STOCK, status=2).errors


def moved(matrix: Tensor, transposed: bool, offset: int) -> Tensor:
    """The same values among NaNs, at an odd address and with gaps, row-major or column-major."""
    rows, columns = (matrix.T if transposed else matrix).shape
    view = torch.full((rows + 2, columns + offset + 1), math.nan)[1:-1, offset:-1]
    return (view.T if transposed else view).copy_(matrix)


def check(rows: int, inner: int, columns: int) -> None:
    a, b, c = (torch.rand(shape) - 0.5 for shape in ((rows, inner), (inner, columns), (rows, columns)))
    exact, plain = a.double() @ b.double(), a @ b
    torch.testing.assert_close(plain, exact.float(), rtol=0, atol=2e-5)
    torch.testing.assert_close(c.addmm(a, b, alpha=-2, beta=0.5), (c / 2 - 2 * exact).float(), rtol=0, atol=4e-5)
    for transposed_a, transposed_b in itertools.product((False, True), repeat=2):
        out = moved(torch.full_like(c, math.nan), False, 5)
        torch.mm(moved(a, transposed_a, 1), moved(b, transposed_b, 3), out=out)
        assert out._base is not None and out._base.isfinite().sum() == out.numel(), "it wrote outside the result"
        assert torch.equal(out, plain) if rows >= 32 and columns >= 16 else torch.allclose(out, plain, atol=2e-5)
    print(tensor_digest(plain) if rows >= 32 and columns >= 16 else "left to MKL")


def check_zeros(tokens: int, width: int, columns: int) -> None:
    """Both gradients of a linear layer have the bits of the whole product, which an `alpha` of 2 computes."""

    def check_product(a: Tensor, b: Tensor) -> Tensor:
        out = moved(torch.full((len(a), columns), math.nan), False, 5)
        whole = torch.addmm(out, a, b, beta=0, alpha=2) / 2
        torch.mm(a, b, out=out)
        assert torch.equal(out.isnan(), whole.isnan())
        assert tensor_digest(out.nan_to_num(0.0).contiguous()) == tensor_digest(whole.nan_to_num(0.0))
        return whole

    places = torch.arange(tokens)
    for is_idle in (places % 7 > 3, places < tokens - 1, places > 0, places // 256 % 2 == 0, torch.rand(tokens) < 0.3):
        shapes = (tokens, width), (width, columns), (tokens, columns)
        gradient, weight, inputs = (moved(torch.rand(shape) - 0.5, False, 3) for shape in shapes)
        gradient[is_idle] *= 0  # Half of these are -0.
        gradient[1, :-1] = 0
        check_product(gradient, weight)
        check_product(gradient.T, inputs)
        check_product(gradient.T * 1e-30, inputs * 1e-30)  # A sum underflows to -0, which an idle token may make +0.
        weight[-1, -1] = inputs[int(is_idle.int().argmax()), -1] = math.inf
        assert check_product(gradient, weight).isnan().any()
        assert check_product(gradient.T, inputs).isnan().any()


def check_threads_with_small_stacks() -> None:
    threading.stack_size(128 << 10)
    matrices = list(torch.rand(16, 300, 300))
    with ThreadPoolExecutor(4) as threads:
        assert all(map(torch.equal, threads.map(torch.mm, matrices, matrices), map(torch.mm, matrices, matrices)))


if __name__ == "__main__":
    torch.set_num_threads(1)
    torch.manual_seed(0)
    gemm.install()
    for shape in itertools.product((3, 32, 37, 47), (0, 1, 15, 17, 256, 600), (2, 16, 20, 31, 33, 49, 65, 300, 1100)):
        check(*shape)
    for shape in itertools.product((37, 300, 700), (33, 530), (256, 301, 1100)):
        check_zeros(*shape)
    check_threads_with_small_stacks()
