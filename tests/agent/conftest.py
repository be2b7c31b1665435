"""Fixtures for the tests of launches."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.checkpoint_runs import JOB
from tests.support.harness import PATIENCE, sets, unbroken
from tests.support.launches import register
from tests.support.servers import EtcdCluster
from unbroken.checkpoint.records.run import RunRecord, read_run
from unbroken.checkpoint.store import open_store
from unbroken.comm.etcd import Etcd


@pytest.fixture(scope="session")
def run_record(tmp_path_factory: pytest.TempPathFactory) -> RunRecord:
    unbroken("reference", JOB, "--dir", directory := tmp_path_factory.mktemp("record"), *sets(steps=1))
    record = read_run(open_store(str(directory)))
    assert record
    return record


@pytest.fixture
def run_dir(tmp_path: Path, run_record: RunRecord) -> Path:
    """The directory of a run that no host has launched yet."""
    register(open_store(str(tmp_path / "run"), make=True), run_record)
    return tmp_path / "run"


@pytest.fixture(scope="session")
def _shared_etcd(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Etcd]:
    with EtcdCluster(tmp_path_factory.mktemp("etcd"), size=1) as cluster:
        yield Etcd(cluster.endpoints, PATIENCE)


@pytest.fixture
def empty_etcd(_shared_etcd: Etcd) -> Etcd:
    for entry in _shared_etcd.under(""):
        _shared_etcd.delete(entry.key)
    return _shared_etcd
