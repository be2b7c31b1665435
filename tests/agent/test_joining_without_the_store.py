from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest

from tests.agent.test_launch_search import Watcher
from tests.support.launches import StandInCoordinator, enter, host_of
from tests.support.servers import eventually
from unbroken.agent.joining.launch_search import Outcome
from unbroken.checkpoint.store import StoreError
from unbroken.comm.etcd import Etcd


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/no-join-without-the-store.md")
def test_a_host_joins_while_every_member_lacks_the_store(
    run_dir: Path, empty_etcd: Etcd, monkeypatch: pytest.MonkeyPatch
) -> None:
    founder, newcomer = (host_of(run_dir, empty_etcd.endpoints) for _ in range(2))
    with StandInCoordinator(founder, enter(founder)) as live, closing(Watcher(newcomer, monkeypatch)) as watcher:
        live.store = Mock(**{f"{call}.side_effect": StoreError("It is away.") for call in ("get", "put")})
        eventually(lambda: watcher.look_for(1) is Outcome.JOIN or "cannot read" in str(watcher.warnings), "an answer")
        if watcher.look_for(60) is not Outcome.JOIN:
            pytest.fail("the host still waits")
