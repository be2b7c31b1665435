"""The default all-reduce, over real sockets, among workers of which some share a host."""

import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
import pytest
import torch
from torch import nn

from tests.harness import JOBS
from tests.servers import EtcdCluster
from tests.trial import Trial, pids, settled
from unbroken.exact.arithmetic import Arithmetic, JobFile
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.summation import Bucket
from unbroken.plan.wishes import Wishes
from unbroken.wire import packing
from unbroken.wire.settings import Cadence, Settings
from unbroken.wire.sockets import Keys, Network
from unbroken.worker.exchange import Exchange
from unbroken.worker.mail import Mail

CPU, CELLS = torch.device("cpu"), 100_003
HOSTS = [0, 0, 1, 2, 0, 3, 3, 4, 5, 1, 6, 7, 0]


@pytest.fixture
def mails() -> Iterator[list[Mail]]:
    """One for each entry of HOSTS. The folder is short, as the path of a Unix socket must be."""
    job, wishes, here = JobFile("", (), Arithmetic()), Wishes(1, None, "auto"), "127.0.0.1"
    with TemporaryDirectory() as top:
        networks = []
        for host in HOSTS:
            (folder := Path(top, str(host))).mkdir(exist_ok=True)
            places = {"bind": here, "advertise": here, "folder": str(folder)}
            settings = Settings(job, "", 1, wishes, 0, 60.0, Cadence(), "zeromq", **places)
            networks.append(Network(Keys("token", "run"), settings))
        mails = [Mail(network, f"w{place}", 60.0) for place, network in enumerate(networks)]
        for mail in mails:
            mail.connect(0, {other.me: other.address for other in mails}, [other.me for other in mails])
        yield mails
        for network in networks:
            network.context.destroy()


def filled(seed: int, dtype: torch.dtype, apart: bool) -> Bucket:
    part = Part("0", {}, dict, [Trainable("w", nn.Parameter(torch.zeros(CELLS, dtype=dtype)))], None)
    bucket = Bucket([part], len(HOSTS), CPU, apart)
    bucket.clear(regrid=False)
    gradient = torch.randn(CELLS, generator=torch.Generator().manual_seed(seed))
    gradient[20_000:30_000] = 0
    bucket.slots[0].add(gradient.to(dtype), 0, seed)
    return bucket


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_all_get_the_sum_and_only_what_leaves_a_host_is_packed(
    mails: list[Mail], dtype: torch.dtype, monkeypatch: pytest.MonkeyPatch
) -> None:
    buckets = [filled(place, dtype, apart=place % 2 == 0) for place in range(len(mails))]
    own, members, sent, send = [b.cells.clone() for b in buckets], [mail.me for mail in mails], set(), Mail.send

    def recording(mail: Mail, generation: int, peer: str, key: tuple, tensors: tuple, note: bytes) -> None:
        sent.add((HOSTS[members.index(mail.me)] != HOSTS[members.index(peer)], tensors[0].dtype == torch.uint8))
        send(mail, generation, peer, key, tensors, note)

    monkeypatch.setattr(Mail, "send", recording)
    exchanges = [Exchange(mail, 0, "0", members, bucket) for mail, bucket in zip(mails, buckets, strict=True)]
    for exchange in exchanges:
        exchange.balance([4 + host for host in HOSTS])
    with ThreadPoolExecutor(len(mails)) as threads:
        list(threads.map(lambda exchange: list(exchange.run(0)), exchanges))
    for bucket, before in zip(buckets, own, strict=True):
        assert bucket.totals.to(bucket.total_type).equal(sum(own).to(bucket.total_type))
        assert bucket.totals is bucket.cells or bucket.cells.equal(before)
    assert all(one.slots[0].norm == other.slots[0].norm for one, other in pairwise(buckets))
    assert (False, True) not in sent and ((True, True) in sent) == (packing.kernel is not None)


def test_hosts_with_and_without_the_kernel_train_together_and_outlive_a_worker(tmp_path: Path) -> None:
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text("import sys\nsys.modules['unbroken.wire._packing'] = None\n")
    flags = ("--stages", 2, "--max-stages", 2)
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, *flags, job=JOBS / "roomy.py") as trial:
        hosts = [trial.join(etcd.endpoints, 3), trial.join(etcd.endpoints, 1, prefix=("env", f"PYTHONPATH={site}"))]
        victim = next(pid for pid in pids(settled(hosts[0], 4)) if psutil.Process(pid).ppid() == hosts[0].process.pid)
        os.kill(victim, signal.SIGKILL)
        trial.finish(*hosts)
