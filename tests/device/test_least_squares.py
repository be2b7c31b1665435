"""`torch.linalg.lstsq` gives the same bits whatever the process last kept in memory."""

import torch

from unbroken.device.cpu import least_squares
from unbroken.device.interface import default_device


def test_it_is_repeatable_and_solves_a_problem_of_low_rank() -> None:
    least_squares.install(default_device().older_bits)
    a, b = torch.randn(40, 20, dtype=torch.float64), torch.randn(40, 3, dtype=torch.float64)
    a[:, 0], solutions = a[:, 1], set()
    for _ in range(100):
        litter = [torch.randint(2, (20,), dtype=torch.int32) for _ in range(5)]
        del litter
        solutions.add(torch.linalg.lstsq(a, b).solution.numpy().tobytes())
    result = torch.linalg.lstsq(a.requires_grad_(), b)
    assert len(solutions) == 1 and result.rank == 19 and result.solution.requires_grad
    assert result.residuals.shape == result.singular_values.shape == (0,)
    torch.testing.assert_close(result.solution, a.pinverse(1e-10) @ b)
