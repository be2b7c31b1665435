"""Where the tests of `--device cuda` run: on the stand-in, or on this host's GPUs if `make test-cuda` says so."""

import os

from tests import standin

IS_REAL = bool(os.environ.get("UNBROKEN_TEST_REAL_GPU"))


def environment(gpus: int = 1) -> dict[str, str]:
    """`gpus` is the number of stand-ins. With fewer real ones, the workers share them."""
    return {} if IS_REAL else standin.environment(gpus)
