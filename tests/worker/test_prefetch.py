"""Which of the loader's batches a worker may use."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from unbroken.worker import prefetch


def test_after_a_load_of_its_own_a_worker_repeats_one_of_the_loader_s(monkeypatch: pytest.MonkeyPatch) -> None:
    """Its own may have left a value for the loss, which the next load would reset."""

    def load(micro_batch: int) -> bytes:
        if batch := model.loaded_ahead(1, micro_batch):
            return batch
        with model.loading():
            return b"own"

    monkeypatch.setattr(prefetch, "decode_batch", lambda encoded: encoded)
    model, settings = Mock(), Mock(workers=1, **{"job.arithmetic.threads": 1})
    prefetcher = prefetch.Prefetcher(model, Mock(loading=nullcontext), Mock(), settings)
    prefetcher._received = {(1, number): prefetch.Loaded((1, number), b"ahead", {}) for number in (0, 1, 2, 4, 5)}
    assert list(map(load, range(6))) == [b"own", b"ahead", b"ahead", b"own", b"own", b"ahead"]
