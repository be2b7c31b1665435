"""Lets a builder's threads use its weights. PyTorch's modes belong to one thread, so the tape sees no other."""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from torch import Tensor
from torch.overrides import TorchFunctionMode

from unbroken.torch_private import tree_leaves


@contextmanager
def in_new_threads(fill: Callable[[Sequence[Tensor]], None]) -> Iterator[None]:
    """A thread that starts meanwhile calls `fill` before it uses any tensor, until this ends."""
    usual_start, lock, is_over = threading.Thread.start, threading.Lock(), threading.Event()

    class Filling(TorchFunctionMode):
        def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
            if not is_over.is_set():
                with lock:
                    fill([leaf for leaf in tree_leaves((args, kwargs)) if isinstance(leaf, Tensor)])
            return func(*args, **kwargs or {})

    def start(thread: threading.Thread) -> None:
        usual_run = thread.run

        def run() -> None:
            with Filling():
                usual_run()

        vars(thread)["run"] = run
        usual_start(thread)

    threading.Thread.start = start  # type: ignore[assignment,method-assign]
    try:
        yield
    finally:
        threading.Thread.start = usual_start  # type: ignore[method-assign]
        is_over.set()
