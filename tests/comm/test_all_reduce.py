"""The default all-reduce, over real sockets, among workers of which some share a host."""

import gc
import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy
import psutil
import pytest
import torch
from torch import nn

from tests.support.fault_trial import Trial, pids, settled
from tests.support.harness import JOBS
from tests.support.servers import EtcdCluster
from unbroken.comm import packing
from unbroken.comm.all_reduce import AllReduce
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.transport import Transport
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.interface import get_device
from unbroken.device.shared_memory import Loan
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.plan.butterfly import Places
from unbroken.plan.layout import LayoutConfig

CPU, ELEMENTS = torch.device("cpu"), 100_003
HOSTS = [0, 0, 1, 2, 0, 3, 3, 4, 5, 1, 6, 7, 0]
CROWDED = [0, 1, 2, 0, 0, 1, 0, 0, 3, 2, 0, 1]


@pytest.fixture
def transports(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[list[Transport]]:
    """One for each entry of HOSTS. The folder is short, as the path of a Unix socket must be."""
    monkeypatch.setattr("unbroken.plan.butterfly._MAX_SINGLE_ROW", len(HOSTS) - 1)  # So that they take two hops.
    job, layout_config, here = JobFile("", (), Arithmetic()), LayoutConfig(1, None, "auto"), "127.0.0.1"
    with TemporaryDirectory() as top:
        networks = []
        hosts = getattr(request, "param", HOSTS)
        for host in hosts:
            (folder := Path(top, str(host))).mkdir(exist_ok=True)
            places = {"bind": here, "advertise": here, "folder": str(folder)}
            settings = Settings(job, "", 1, layout_config, 0, 60.0, Cadence(), "zeromq", **places)
            networks.append(Network(Keys("token", "run"), settings))
        transports = [Transport(network, f"w{place}", 60.0) for place, network in enumerate(networks)]
        for transport in transports:
            transport.connect(0, {other.me: other.address for other in transports}, [other.me for other in transports])
        yield transports
        for network in networks:
            network.close()


def filled(seed: int, dtype: torch.dtype, preserve_local_sums: bool, shared: bool = False) -> Bucket:
    layer_state = LayerState("0", {}, dict, [Trainable("w", nn.Parameter(torch.zeros(ELEMENTS, dtype=dtype)))], None)
    bucket = Bucket([layer_state], len(HOSTS), get_device(CPU), preserve_local_sums, shared)
    bucket.clear(rescale=False)
    gradient = torch.randn(ELEMENTS, generator=torch.Generator().manual_seed(seed))
    gradient[20_000:30_000] = 0
    bucket.views[0].sum.add(gradient.to(dtype), 0, seed)
    return bucket


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_all_get_the_sum_and_only_what_leaves_a_host_is_packed(
    transports: list[Transport], dtype: torch.dtype, monkeypatch: pytest.MonkeyPatch
) -> None:
    buckets = [filled(place, dtype, preserve_local_sums=place % 2 == 0) for place in range(len(transports))]
    own, members, sent, send = (
        [b.elements.clone() for b in buckets],
        [transport.me for transport in transports],
        set(),
        Transport.send,
    )

    def recording(transport: Transport, generation: int, peer: str, key: tuple, tensors: tuple, note: bytes) -> None:
        sent.add((HOSTS[members.index(transport.me)] != HOSTS[members.index(peer)], tensors[0].dtype == torch.uint8))
        send(transport, generation, peer, key, tensors, note)

    monkeypatch.setattr(Transport, "send", recording)
    all_reduces = [
        AllReduce(transport, 0, "0", members, bucket) for transport, bucket in zip(transports, buckets, strict=True)
    ]
    for all_reduce in all_reduces:
        all_reduce.balance([4 + host for host in HOSTS])
    with ThreadPoolExecutor(len(transports)) as threads:
        list(threads.map(lambda all_reduce: list(all_reduce.run(0)), all_reduces))
    for bucket, before in zip(buckets, own, strict=True):
        assert bucket.totals.to(bucket.total_type).equal(sum(own).to(bucket.total_type))
        assert bucket.totals is bucket.elements or bucket.elements.equal(before)
    assert all(one.views[0].norm == other.views[0].norm for one, other in pairwise(buckets))
    assert sum(all_reduce.checksum() for all_reduce in all_reduces) % 2**64 == 0
    assert (False, True) not in sent and ((True, True) in sent) == (packing.kernel is not None)


@pytest.mark.parametrize("transports", [[0] * 2, [0] * 5, [0] * 13], indirect=True, ids=["2", "5", "13"])
@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
@pytest.mark.parametrize("sharing", [range(0), range(0, 13, 3), range(13)], ids=["copied", "mixed", "lent"])
def test_the_workers_of_one_host_sum_many_segments_at_once(
    transports: list[Transport], dtype: torch.dtype, sharing: range, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("unbroken.comm.all_reduce.host_of", lambda _: "host")
    monkeypatch.setattr("unbroken.plan.butterfly._NEARBY_PIECE_ELEMENTS", 2800)
    monkeypatch.setattr("unbroken.comm.all_reduce._CACHED_ELEMENTS", 1000)
    buckets = [filled(place, dtype, place % 2 == 0, shared=place in sharing) for place in range(len(transports))]
    own, members = [bucket.elements.clone() for bucket in buckets], [transport.me for transport in transports]
    all_reduces = [AllReduce(t, 0, "0", members, bucket) for t, bucket in zip(transports, buckets, strict=True)]
    assert len(all_reduces[0]._segments) > 5
    with ThreadPoolExecutor(len(transports)) as threads:
        list(threads.map(lambda all_reduce: list(all_reduce.run(0)), all_reduces))
    for bucket, before in zip(buckets, own, strict=True):
        assert bucket.totals.to(bucket.total_type).equal(sum(own).to(bucket.total_type))
        assert bucket.totals is bucket.elements or bucket.elements.equal(before)
    assert sum(all_reduce.checksum() for all_reduce in all_reduces) % 2**64 == 0


def summed(transports: list[Transport], buckets: list[Bucket], places: Places = ()) -> int:
    """Runs the all-reduce, and returns the sum of its checksums."""
    members = [transport.me for transport in transports]
    all_reduces = [AllReduce(t, 0, "0", members, b, places) for t, b in zip(transports, buckets, strict=True)]
    with ThreadPoolExecutor(len(transports)) as threads:
        list(threads.map(lambda all_reduce: list(all_reduce.run(0)), all_reduces))
    return sum(all_reduce.checksum() for all_reduce in all_reduces) % 2**64


@pytest.mark.parametrize("transports", [CROWDED], indirect=True)
@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
def test_hosts_add_up_their_own_sums_first(transports: list[Transport], dtype: torch.dtype) -> None:
    buckets = [filled(place, dtype, place % 2 == 0, shared=True) for place in range(len(transports))]
    expected = sum(bucket.elements for bucket in buckets).to(buckets[0].total_type)
    assert summed(transports, buckets, [{f"w{place}": str(host) for place, host in enumerate(CROWDED)}, {}]) == 0
    assert all(bucket.totals.to(bucket.total_type).equal(expected) for bucket in buckets)


@pytest.mark.parametrize("transports", [[0] * 3, HOSTS], indirect=True, ids=["one host", "many"])
@pytest.mark.parametrize("is_refused", [False, True])
def test_replicas_on_one_host_copy_only_what_they_cannot_lend(
    transports: list[Transport], is_refused: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def send(transport: Transport, generation: int, peer: str, key: tuple, *rest: object) -> None:
        copied.extend([key] * (key[-2] == 0 and not transport.is_remote(peer)))
        real(transport, generation, peer, key, *rest)

    buckets = [filled(place, torch.float32, place % 2 == 0, shared=True) for place in range(len(transports))]
    expected, copied, real = sum(bucket.elements for bucket in buckets).float(), [], Transport.send
    monkeypatch.setattr(Transport, "send", send)
    if is_refused:
        monkeypatch.setattr("unbroken.comm.shared_buffers.Sender._post", lambda *_: False)
    assert summed(transports, buckets) == 0
    assert all(bucket.totals.float().equal(expected) for bucket in buckets)
    assert bool(copied) == is_refused


@pytest.mark.parametrize("transports", [[0] * 3], indirect=True)
@pytest.mark.parametrize("changed", ["elements", "totals"])
def test_a_slice_that_changes_while_it_is_lent_unbalances_the_checksums(
    transports: list[Transport], changed: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A bit of the totals flips only for as long as the peers read them, so their owner's own proof passes."""

    def read(loan: Loan, out: numpy.ndarray, skip: int = 0) -> None:
        real(loan, out, skip)
        if (out.dtype == numpy.int64) == (changed == "elements"):
            out.view(numpy.uint8)[0] |= 1

    buckets, real = [filled(place, torch.float32, True, shared=True) for place in range(3)], Loan.read
    monkeypatch.setattr(Loan, "read", read)
    assert summed(transports, buckets) != 0


def test_a_frozen_reader_keeps_no_memory_of_a_dropped_bucket() -> None:
    bucket = filled(0, torch.float32, True, shared=True)
    totals, kept = bucket.totals[5:], os.dup(bucket.shared.place_of(bucket.totals).descriptor)
    del bucket
    gc.collect()
    assert os.fstat(kept).st_size >= 12 * ELEMENTS and totals.fill_(1).sum() == ELEMENTS - 5
    del totals
    assert os.fstat(kept).st_blocks == 0
    os.close(kept)


@pytest.mark.parametrize("faulty", ["", "w0", "w7"])
def test_the_checksums_cancel_unless_a_member_adds_wrongly(
    transports: list[Transport], faulty: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The elements are as large as those of a gradient that does not fit its scale, so their sums wrap."""

    def receive(all_reduce: AllReduce, key: tuple) -> Iterator[object]:
        received = yield from real(all_reduce, key)
        if all_reduce._transport.me == faulty and key[-3] == "in" and len(received):
            (received := received.clone())[0] += 1 << 50
        return received

    buckets, real = [filled(0, torch.float64, preserve_local_sums=False) for _ in transports], AllReduce._receive
    for seed, bucket in enumerate(buckets):
        bucket.elements.random_(-(2**63), None, generator=torch.Generator().manual_seed(seed))
        added = (bucket.elements * torch.arange(1, 2 * ELEMENTS, 2)).sum()
        monkeypatch.setattr(bucket, "added_checksum", added.item)
    monkeypatch.setattr(AllReduce, "_receive", receive)
    members = [transport.me for transport in transports]
    all_reduces = [AllReduce(t, 0, "0", members, bucket) for t, bucket in zip(transports, buckets, strict=True)]
    with ThreadPoolExecutor(len(transports)) as threads:
        list(threads.map(lambda all_reduce: list(all_reduce.run(0)), all_reduces))
    assert all(bucket.totals.equal(buckets[0].totals) for bucket in buckets), "the replicas cannot tell"
    assert bool(sum(all_reduce.checksum() for all_reduce in all_reduces) % 2**64) == bool(faulty)


@pytest.mark.parametrize("size", [1, 2, len(HOSTS)])
@pytest.mark.parametrize("fault", ["", "one element", "swapped elements", "rounding"])
def test_the_checksums_cover_a_member_s_own_sum_and_its_rounding(
    transports: list[Transport], size: int, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def copy_(target: torch.Tensor, source: torch.Tensor) -> torch.Tensor:
        real(target, source)
        if target._base is buckets[0].totals and source.dtype == torch.int64:
            target[-1:].view(torch.int32).bitwise_xor_(1)
        return target

    buckets, real = [filled(seed, torch.float32, preserve_local_sums=True) for seed in range(size)], torch.Tensor.copy_
    if fault == "one element":
        buckets[0].elements[5] += 1
    elif fault == "swapped elements":
        buckets[0].elements[[5, 6]] = buckets[0].elements[[6, 5]]
    elif fault == "rounding":
        monkeypatch.setattr(torch.Tensor, "copy_", copy_)
    members = [transport.me for transport in transports[:size]]
    all_reduces = [AllReduce(t, 0, "0", members, bucket) for t, bucket in zip(transports, buckets, strict=False)]
    with ThreadPoolExecutor(size) as threads:
        list(threads.map(lambda all_reduce: list(all_reduce.run(0)), all_reduces))
    assert bool(sum(all_reduce.checksum() for all_reduce in all_reduces) % 2**64) == bool(fault)


def test_hosts_with_and_without_the_kernel_train_together_and_outlive_a_worker(tmp_path: Path) -> None:
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text("import sys\nsys.modules['unbroken.comm._packing'] = None\n")
    flags = ("--stages", 2, "--max-stages", 2)
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, *flags, job=JOBS / "roomy.py") as trial:
        hosts = [trial.join(etcd.endpoints, 3), trial.join(etcd.endpoints, 1, prefix=("env", f"PYTHONPATH={site}"))]
        victim = next(pid for pid in pids(settled(hosts[0], 4)) if psutil.Process(pid).ppid() == hosts[0].process.pid)
        os.kill(victim, signal.SIGKILL)
        trial.finish(*hosts)


def test_two_hosts_with_several_replicas_each_outlive_one_of_them(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, Trial(tmp_path, "--max-stages", 1) as trial:
        hosts = [trial.join(etcd.endpoints, 3), trial.join(etcd.endpoints, 2)]
        os.kill(min(pids(settled(hosts[0], 5))), signal.SIGKILL)
        trial.finish(*hosts)
