from collections.abc import Iterator

import pytest

from tests.forks.forking import Forks
from tests.support.warm import WarmCommands
from unbroken.device.arithmetic import Arithmetic


@pytest.fixture(scope="package")
def forks(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Forks]:
    with WarmCommands(Arithmetic()) as commands:
        yield Forks(commands, tmp_path_factory.mktemp("parents"))
