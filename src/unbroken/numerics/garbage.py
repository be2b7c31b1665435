"""Frees dropped layers that lie in cycles of references, as a cut model or an optimizer with a scheduler does.

Python's collector counts objects, not bytes, so it would let gigabytes of them pile up.
"""

import gc
import weakref

from torch.nn import Parameter

_WORTH_COLLECTING = 8 << 20
"""Bytes of weights. A collection visits all the job's objects, which costs more than building a small layer."""

_lingering: list[weakref.ref[Parameter]] = []


def collect_dropped(weights: list[weakref.ref[Parameter]]) -> None:
    """Weights that outlive a collection are still in the caller's hands, so they count for one more."""
    _lingering[:] = (one for one in (*_lingering, *weights) if one() is not None)
    if sum(getattr(one(), "nbytes", 0) for one in _lingering) >= _WORTH_COLLECTING:
        _lingering[:] = weights
        gc.collect()
