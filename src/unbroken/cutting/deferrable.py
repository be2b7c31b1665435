"""The operations that may wait on the tape. Each writes only what its schema says, and depends on nothing hidden.

To leave one out is never wrong: it then runs in every call of the builder, which costs its time.
"""

import inspect
from functools import cache
from typing import Any

import torch

from unbroken.torch_private import operator_name

_MAKE = "empty empty_like empty_strided new_empty new_empty_strided zeros zeros_like new_zeros ones ones_like new_ones"
_MAKE += " full full_like new_full arange linspace logspace eye fill zero"
_DRAW = "normal uniform random bernoulli exponential log_normal rand rand_like randn randn_like randint randint_like"
_COPY = "copy clone _to_copy lift_fresh_copy cat stack repeat flip roll tril triu index index_select index_put"
_COPY += " index_copy index_fill gather scatter masked_fill embedding constant_pad_nd"
_COMPUTE = "mm bmm addmm mv dot sum mean cumsum amax amin max min std var linalg_vector_norm linalg_qr polar complex"
_LISTED = frozenset(f"{_MAKE} {_DRAW} {_COPY} {_COMPUTE}".split())


@cache
def is_deferrable(operation: Any) -> bool:
    """`operation` may also be the function behind `nn.init.trunc_normal_`."""
    if inspect.isfunction(operation):
        return True
    is_listed = operator_name(operation).removesuffix("_") in _LISTED or torch.Tag.pointwise in operation.tags
    return operation.namespace == "aten" and is_listed
