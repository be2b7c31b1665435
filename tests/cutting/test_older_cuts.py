"""A stored run stops where its layers used to compute something else, and only there."""

import pytest

from tests.cutting.test_late_branches import OwnGenerator
from tests.cutting.test_refusals import job_with
from tests.cutting.test_styles import cut
from tests.jobs import late_modules, ordinary
from unbroken.device.arithmetic import OlderRun
from unbroken.device.interface import default_device
from unbroken.device.older_bits import OlderBits
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics import reference
from unbroken.numerics.model import empty_model

_WRONG = (
    *(f"mask by {way}" for way in ("object", "slots", "closure", "attribute")),
    *(f"loss by {way}" for way in ("function", "ordered", "queue", "callback", "in place", "hook")),
    *(f"prepares by {way}" for way in ("method", "switch", "hooks")),
    *("shared values", "shared choice", "labels in an object", "generator in an object", "reentrant"),
)
_RIGHT = "late losses", "context", "switched", "conditioned", "masked", "mixture by attribute", "checkpointed reentrant"


def train_as_stored(job: Job, monkeypatch: pytest.MonkeyPatch) -> None:
    layered = cut(job)
    (older_bits := OlderBits()).guard(OlderRun("run", 5))
    monkeypatch.setattr(default_device(), "older_bits", older_bits)
    list(reference.train(empty_model(layered)))


@pytest.mark.parametrize("name", [*_WRONG, "generator"])
def test_a_run_that_was_trained_wrongly_names_the_fork(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(Refused, match="--init-from"):
        train_as_stored(late_modules.job(name) if name in _WRONG else job_with(OwnGenerator), monkeypatch)


@pytest.mark.parametrize("name", [*_RIGHT, *ordinary.LOGGING, *ordinary.CACHING])
def test_any_other_goes_on(name: str, monkeypatch: pytest.MonkeyPatch) -> None:
    train_as_stored(ordinary.job(name), monkeypatch)
