"""Gives each test the process as it would find it if it ran alone, whichever tests its worker has run before."""

import os
import random
import sys
from collections.abc import Iterator

import pytest

_CACHING_PACKAGES = ("tests.simulation.", "unbroken.plan.", "unbroken.coordinator.", "unbroken.worker.")
"""Their caches keep the answers of code that tests patch, and `monkeypatch` cannot take an answer back."""


def clear_caches() -> None:
    modules = [module for name, module in list(sys.modules.items()) if name.startswith(_CACHING_PACKAGES)]
    for module in modules:
        for value in list(vars(module).values()):
            if hasattr(type(value), "cache_clear"):
                value.cache_clear()


def _seed_global_generators() -> None:
    random.seed(0)
    if numpy := sys.modules.get("numpy"):
        numpy.random.seed(0)
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(0)


class Isolation:
    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self) -> None:
        """Runs before the fixtures that several tests share, so those are set up alike in every order too."""
        clear_caches()
        _seed_global_generators()

    @pytest.fixture(autouse=True)
    def _own_surroundings(self) -> Iterator[None]:
        """Runs after the shared fixtures, which may keep a variable for as long as they last."""
        _seed_global_generators()
        variables, folder = dict(os.environ), os.getcwd()
        yield
        os.chdir(folder)
        for name in os.environ.keys() - variables.keys():
            del os.environ[name]
        os.environ.update(variables)
